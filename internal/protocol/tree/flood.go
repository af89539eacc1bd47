package tree

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// All of a parent's shards share one live lane. So a follower that cannot keep up with a flood of writes to
// one of them would fall behind on all. It drops that shard's feed instead, which comes back as catch-up.

// inflow counts the bytes of feeds. It forgets half in each floodPeriod.
type inflow struct {
	bytes  int
	halved shard.Instant
}

func (f *inflow) add(bytes int, now shard.Instant) {
	if periods := now.Sub(f.halved) / floodPeriod; periods > 0 {
		f.bytes, f.halved = f.bytes>>periods, now
	}
	f.bytes += bytes
}

// floods counts a live feed, and reports whether the copy must stand back for its neighbours.
func (b *Branch) floods(bytes int) bool {
	now := b.host.Now
	b.inflow.add(bytes, now)
	b.node.inflow.add(bytes, now)
	if b.inflow.bytes >= floodBytes && 2*b.inflow.bytes > b.node.inflow.bytes && b.node.copies > 1 && now < b.node.queuedUntil {
		b.pausedUntil = now.Add(floodPause)
	}
	return b.pausedForFlood()
}

// noteQueue takes the age at which a proof came from the parent. A parent that sends none is stalled, and not too fast.
func (b *Branch) noteQueue(age time.Duration) {
	if b.pace == wire.Streaming && age > b.usual+staleAfter {
		b.node.queuedUntil = b.host.Now.Add(staleAfter)
	}
}

func (b *Branch) pausedForFlood() bool { return b.host.Now < b.pausedUntil }
