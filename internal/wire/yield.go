package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Yield offers a shard to a secondary, since the primary of Epoch makes no progress (S16).
// Unlike a Handover, it is taken up only by one that could do better.
type Yield struct{ Epoch shard.Epoch }

func (m *Yield) walk(c *codec) { number(c, &m.Epoch) }
