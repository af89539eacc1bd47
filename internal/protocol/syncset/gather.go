package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// Until fewWrites wait for the disk, later ones leave at once. That starts the secondaries' syncs sooner, for a few more frames.
	fewWrites = 4
	// sharingWrites in a batch leave little of its cost to each, so it does not wait for company.
	sharingWrites = 24
	// fullBatchBytes is a batch that gains nothing by waiting longer.
	fullBatchBytes = 256 << 10
)

// gathering holds a busy node's new entries back, so that all its shards commit
// them together. The batch then shares everything that follows: the frames to the
// secondaries, three fsyncs, and every edge of the tree.
//
// Entries wait for three reasons. Batches keep the tempo's gap. A small batch waits for company, for as long
// as more can be expected. And they wait while this node syncs several earlier writes, since they could hardly commit sooner.
type gathering struct {
	dueAt  shard.Instant
	urgent bool // A write of the batch is.
	bytes  int
	writes int
	sets   []*Set // Those whose entries wait.
	sent   bool   // A batch left in this step.

	sentAt shard.Instant
	tempo

	// The last batch is on the disk once the log is synced up to mark. The next waits
	// for that until syncingUntil, so that a stalled disk is still seen as one.
	mark         replica.Mark
	syncingUntil shard.Instant
	unsynced     int // About how many writes have left and are not on the disk.
	lastWrites   int // Those of the last batch.
}

func (g *gathering) due(now shard.Instant) bool {
	return now >= g.dueAt && (g.unsynced < fewWrites || now >= g.syncingUntil) || g.bytes >= fullBatchBytes
}

// arrive notes a write that was logged while so many others were open.
func (g *gathering) arrive(now shard.Instant, bytes, others int, urgent bool) {
	g.writes++
	g.bytes += bytes
	g.urgent = g.urgent || urgent
	g.arrived(others + 1)
	switch {
	case others == 0 || g.urgent:
		g.dueAt = now
	case g.writes < sharingWrites && g.expectsMoreThan(others+1):
		g.dueAt = g.sentAt.Add(max(g.gap, companyGap))
	default:
		g.dueAt = g.sentAt.Add(g.gap)
	}
}

// holds reports that a primary's new entries must wait, and remembers them if so.
func (g *gathering) holds(p *primary) bool {
	if g.due(p.host.Now) || !p.started() {
		g.sent = true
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
	if g.sample.since != n.roundAt {
		g.retime(n.roundAt, n.delays)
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
	g.mark, g.syncingUntil = mark, now.Add(maxSyncWait)
	g.unsynced, g.lastWrites, g.writes = g.unsynced+g.writes, g.writes, 0
}

func (g *gathering) synced(mark replica.Mark) {
	if g.unsynced = g.lastWrites; mark >= g.mark {
		g.unsynced = 0
	}
}

// finish ends a step. It returns when the gap lets the next batch go, or zero.
// A wait for the disk needs no timer: the end of the sync is a step.
func (g *gathering) finish(now shard.Instant) shard.Instant {
	if g.sent {
		g.sent, g.urgent = false, false
		g.bytes, g.sentAt = 0, now
	}
	if len(g.sets) == 0 || g.dueAt <= now {
		return 0
	}
	return g.dueAt
}
