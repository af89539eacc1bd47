package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Standstill takes the place of a proof while a primary has too few disks to commit the writes that it has inherited (S12).
// Every member has synced the log up to Through, and nothing after that had committed by a moment, which is dated as in a DatedProof.
type Standstill struct {
	Through         shard.Point
	Anchor, Certain shard.Instant
}

func (m *Standstill) walk(c *codec) {
	c.point(&m.Through)
	number(c, &m.Anchor)
	number(c, &m.Certain)
}
