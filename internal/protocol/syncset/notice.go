package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// notices paces how often a busy primary tells its secondaries of commits. Each notice
// sends a frame down every edge of the tree. Within a region a trip is mostly CPU, so
// where trips are slow, frames are dear: notices then wait, and leave with a batch.
// The writes are answered no later. That is only for sync sets that span regions, where
// distance is most of the lag. In one region the wait would be nearly all of it.
type notices struct {
	trip   time.Duration // The shortest to a secondary in this region, so far in this tick.
	gap    time.Duration // Zero if notices never wait.
	sentAt shard.Instant
	due    bool   // In this step.
	sets   []*Set // Those whose notices wait.
}

// observe takes the round trip to a secondary in the primary's region.
func (n *notices) observe(trip time.Duration) {
	if n.trip == 0 || trip < n.trip {
		n.trip = trip
	}
}

func (n *notices) tick() {
	if n.gap, n.trip = min(noticeTrips*n.trip, maxNoticeGap), 0; n.gap < minNoticeGap {
		n.gap = 0
	}
}

// begin decides for a step, and marks the copies whose notices are due.
func (n *notices) begin(now shard.Instant, g *gathering) {
	n.due = n.gap == 0 || !g.busy || now >= n.latest(g) || now >= n.sentAt.Add(n.gap) && len(g.sets) > 0 && g.due(now)
	if !n.due {
		return
	}
	n.sentAt = now
	for _, s := range n.sets {
		s.unnoticed = false
		s.copy.Touch()
	}
	n.sets = n.sets[:0]
}

// latest returns when notices stop waiting for a batch.
func (n *notices) latest(g *gathering) shard.Instant { return n.sentAt.Add(n.gap + g.gap) }

// holds reports that a primary's notice must wait, and remembers it if so.
func (n *notices) holds(p *primary) bool {
	if !n.due && !p.unnoticed {
		p.unnoticed = true
		n.sets = append(n.sets, p.Set)
	}
	return !n.due
}
