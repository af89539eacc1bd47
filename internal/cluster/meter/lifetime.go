package meter

import (
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

// Lifetime returns each shard's reads and writes since the meter was made, this
// long ago. Unlike Traffic, it does not make the node look at keys.
func (m *Meter) Lifetime(age time.Duration) wire.Traffic {
	now := m.totals(0, Usage{})
	start := now
	start.reads = make([]uint64, len(m.shards))
	start.writes = start.reads
	t := now.since(start)
	return wire.Traffic{Period: age, Shards: t.Shards, Reads: t.Reads, Writes: t.Writes}
}
