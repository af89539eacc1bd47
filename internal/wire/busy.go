package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Busy follows each Ping and Pong from a member that is short of processor time.
type Busy struct{}

func (*Busy) walk(*codec) {}

// Overworked follows each Ping and Pong from a member that has more work than processor time, though it gets
// a fair amount of that.
type Overworked struct{}

func (*Overworked) walk(*codec) {}

// Contended is no longer sent, and only keeps its kind's number.
type Contended struct{ By uint8 }

func (m *Contended) walk(c *codec) { number(c, &m.By) }

// Silence follows a Ping to a fellow member from which nothing at all has arrived during many steps.
type Silence struct{ Until shard.Instant }

func (m *Silence) walk(c *codec) { number(c, &m.Until) }
