package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/pace"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// DefaultGather is how long a busy primary gathers writes into one batch.
	DefaultGather = 3 * time.Millisecond
	// fullBatchBytes is a batch that gains nothing by waiting longer.
	fullBatchBytes = 256 << 10
)

// gathering holds a busy node's new entries back, so that all its shards commit
// them together. The batch then shares everything that follows: the frames to the
// secondaries, three fsyncs, and every edge of the tree. It has no reason to wait
// again after it is acknowledged.
type gathering struct {
	pacer pace.Pacer
	dueAt shard.Instant
	bytes int
	sets  []*Set // Those whose entries wait.
	sent  bool   // A batch left in this step.
}

// arrive notes a write that was logged.
func (g *gathering) arrive(now shard.Instant, bytes int, overlaps, urgent bool) {
	g.dueAt = g.pacer.Arrive(now, overlaps)
	if urgent {
		bytes = fullBatchBytes
	}
	if g.bytes += bytes; g.bytes >= fullBatchBytes {
		g.dueAt = now
	}
}

// holds reports that a primary's new entries must wait, and remembers them if so.
func (g *gathering) holds(p *primary) bool {
	if p.host.Now >= g.dueAt || !p.started() {
		g.sent = true
		return false
	}
	if !p.gathered {
		p.gathered = true
		g.sets = append(g.sets, p.Set)
	}
	return true
}

// Gather comes before the Flush of any Set. It marks the copies whose batch is due.
func (n *Node) Gather() {
	g := &n.gathering
	if n.host.Now < g.dueAt {
		return
	}
	for _, s := range g.sets {
		s.gathered = false
		s.copy.Touch()
	}
	g.sets = g.sets[:0]
}

// finish ends a step. It returns when the batch being gathered is due, or zero.
func (g *gathering) finish(now shard.Instant) shard.Instant {
	if g.sent {
		g.sent, g.bytes = false, 0
		g.pacer.Sent(now)
	}
	if len(g.sets) == 0 {
		return 0
	}
	return g.dueAt
}
