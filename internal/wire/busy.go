package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Busy follows each Ping and Pong from a member that is short of processor time.
type Busy struct{}

func (*Busy) walk(*codec) {}

// Contention is how many times as long a process's threads wait for a processor as they run. Its own
// work does not raise that, since it runs no more threads at once than there are processors.
type Contention uint8

// Contended follows each Pong from a node that has to share its processors.
type Contended struct{ By Contention }

func (m *Contended) walk(c *codec) { number(c, &m.By) }

// Silence follows a Ping to a fellow member from which nothing at all has arrived during many steps.
type Silence struct{ Until shard.Instant }

func (m *Silence) walk(c *codec) { number(c, &m.Until) }
