package meter

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Answered notes a batch of Redis commands whose last reply has just left. Most calls touch no shared memory.
func (m *Meter) Answered(commands int, arrival, now shard.Instant) {
	if took := now.Sub(arrival); took >= rareWait {
		m.CommandLatency.add(took, uint64(commands))
		m.Waited(took, now)
	} else if uint64(now)*spread>>32%batchSample == 0 {
		m.CommandLatency.add(took, uint64(commands)*batchSample)
	}
}

// Waited notes how long a client has waited by now.
func (m *Meter) Waited(wait time.Duration, now shard.Instant) {
	if wait >= wire.LongWait {
		m.slowUntil.Store(int64(now.Add(wire.LongWaitShown)))
	}
}

// Slow reports that a client has lately waited for wire.LongWait.
func (m *Meter) Slow(now shard.Instant) bool { return now < shard.Instant(m.slowUntil.Load()) }
