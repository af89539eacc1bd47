package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/pace"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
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
//
// Entries wait for two reasons. The pacer holds those of independent callers. And
// all wait while this node syncs the last batch, since they could not commit sooner.
type gathering struct {
	pacer pace.Pacer
	dueAt shard.Instant
	bytes int
	sets  []*Set // Those whose entries wait.
	sent  bool   // A batch left in this step.

	sentAt    shard.Instant
	stretch   time.Duration // See pace.Stretch.
	stretchAt shard.Instant // The round in which that was measured.

	// The last batch is on the disk once the log is synced up to mark. The next waits
	// for that until syncingUntil, so that a stalled disk is still seen as one.
	mark         replica.Mark
	syncingUntil shard.Instant
	last *primary
	lastEnd shard.Position
	writes int
	nearUntil shard.Instant
}

func (g *gathering) landed() bool {
	if g.last == nil || g.last.primary != g.last { return true }
	for _, o := range g.last.others {
		if o.near && o.standing == listed && o.synced < g.lastEnd { return false }
	}
	return true
}

func (g *gathering) due(now shard.Instant) bool {
if pace.Mode() == "none" { return true }
	return now >= max(g.dueAt, g.syncingUntil, g.nearUntil) || g.bytes >= fullBatchBytes
}

// arrive notes a write that was logged.
func (g *gathering) arrive(now shard.Instant, bytes int, overlaps, urgent bool) {
	g.writes++
	if pace.Mode() != "" {
g.pacer.Arrive(now, overlaps)
g.dueAt = g.sentAt.Add(pace.Share(62*time.Millisecond))
	} else if g.dueAt = g.pacer.Arrive(now, overlaps); g.pacer.Holding() && overlaps {
		g.dueAt = max(g.dueAt, g.sentAt.Add(g.stretch))
	}
	if urgent {
		bytes = fullBatchBytes
	}
	g.bytes += bytes
}

// holds reports that a primary's new entries must wait, and remembers them if so.
func (g *gathering) holds(p *primary) bool {
	if g.due(p.host.Now) || !p.started() {
		g.sent, g.last, g.lastEnd = true, p, p.copy.Last().Position
		return false
	}
	if !p.gathered {
		p.gathered = true
		g.sets = append(g.sets, p.Set)
	}
	return true
}

// Gather comes before the Flush of any Set. It marks the copies whose batch or notice is due.
func (n *Node) Gather() {
	g := &n.gathering
	if g.nearUntil != 0 && (g.landed() || pace.Full > 0 && g.writes >= pace.Full) { g.nearUntil = 0 }
	if g.stretchAt != n.roundAt {
		g.stretch, g.stretchAt = 0, n.roundAt
		for _, d := range n.delays {
			if d.current {
				g.stretch = max(g.stretch, pace.Stretch(d.smooth))
			}
		}
	}
	if n.notices.begin(n.host.Now, g); !g.due(n.host.Now) {
		return
	}
	for _, s := range g.sets {
		s.gathered = false
		s.copy.Touch()
	}
	g.sets = g.sets[:0]
}

// syncing notes that the batch which left in this step ends at mark.
func (g *gathering) syncing(now shard.Instant, mark replica.Mark) {
	g.mark, g.syncingUntil = mark, now.Add(g.pacer.Gap)
}

func (g *gathering) synced(mark replica.Mark) {
	if mark >= g.mark {
		g.syncingUntil = 0
	}
}

// finish ends a step. It returns when the pacer lets the next batch go, or zero.
// A wait for the disk needs no timer: the end of the sync is a step.
func (g *gathering) finish(now shard.Instant) shard.Instant {
	if g.sent {
		g.sent, g.bytes, g.sentAt = false, 0, now
		g.pacer.Sent(now)
		g.writes = 0
		if pace.Mode() == "near" { g.nearUntil = now.Add(max(g.pacer.Gap, g.stretch)) }
	}
	if len(g.sets) > 0 && g.nearUntil > now { return g.nearUntil }
	if len(g.sets) == 0 || g.dueAt <= now {
		return 0
	}
	return g.dueAt
}
