package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// loadsPerStep is about how many receipts a node indexes in one step, during which
	// it acknowledges nothing and answers no ping. That is one page.
	loadsPerStep = 4 << 10
	// leastPageLoads is what the search for a page counts as, even if it finds none.
	leastPageLoads = 4
	// indexGap is the least time between two such steps.
	indexGap = 200 * time.Microsecond
	// slowIndexStep is one that shows a machine with little time to spare.
	slowIndexStep = 20 * time.Millisecond
)

// indexer reads the receipts of a node's shards, one shard after another. It rests between its
// steps, the longer the longer the last one took, so a slow machine keeps time for its other work.
type indexer struct {
	waiting  []*Set
	workedAt shard.Instant // Zero once the next step has shown how long that took.
	restsTo  shard.Instant
}

// loading is a new member's index of receipts while it is being read from the state (W2).
// It also gets what is applied meanwhile from there.
type loading struct {
	receipts
	last shard.Receipt // The newest that it has.
}

// wantIndex puts a member that lacks its index in line for one.
func (s *Set) wantIndex() {
	if s.lacksIndex() && !s.indexing {
		s.indexing = true
		s.node.indexer.waiting = append(s.node.indexer.waiting, s)
	}
}

// lacksIndex includes a restarted member, whose recovery mostly waits for others.
func (s *Set) lacksIndex() bool {
	return s.receipts == nil && (s.copy.IsMember() || s.recovery != nil) && !s.copy.Frozen()
}

// writesAwaitIndex reports that nothing else keeps the shard from taking writes.
func (s *Set) writesAwaitIndex() bool { return s.primary != nil && s.primary.started() }

func (s *Set) forgetReceipts() { s.receipts, s.loading = nil, nil }

// loadPage returns how much of a step's work that was.
func (s *Set) loadPage() (loads int) {
	if s.loading == nil {
		s.loading = new(loading)
	}
	l := s.loading
	more, err := s.host.State.ReceiptsAfter(s.copy.ID, l.last, func(r shard.Receipt) {
		l.add(r, s.host.Awake())
		l.last.Position, l.last.Time = r.Position, r.Time
		loads++
	})
	if !s.host.Fail(err) && more {
		return loadsPerStep
	}
	s.receipts, s.loading = &l.receipts, nil
	return loads
}

// Index goes on with the indexes that members lack. It returns when it must next be called, or zero.
func (n *Node) Index() shard.Instant {
	x, now := &n.indexer, n.host.Now
	if len(x.waiting) == 0 {
		x.workedAt = 0
		return 0
	}
	if x.workedAt != 0 && now > x.workedAt {
		x.restsTo, x.workedAt = now.Add(x.restAfter(min(now.Sub(x.workedAt), Tick))), 0
	}
	if now < x.restsTo {
		return x.restsTo
	}
	loads := 0
	for _, onlyAwaited := range [...]bool{true, false} {
		for _, s := range x.waiting {
			for loads < loadsPerStep && (!onlyAwaited || s.writesAwaitIndex()) && s.lacksIndex() {
				loads += max(leastPageLoads, s.loadPage())
			}
		}
	}
	x.waiting = slices.DeleteFunc(x.waiting, func(s *Set) bool {
		s.indexing = s.lacksIndex()
		return !s.indexing
	})
	x.workedAt = now
	return now.Add(indexGap)
}

// restAfter gives the index a quarter of the node's time, or half and more while writes wait for it.
// Without any rest, each connection that is read would cost a page, and the node would seem silent.
func (x *indexer) restAfter(took time.Duration) time.Duration {
	if slices.ContainsFunc(x.waiting, (*Set).writesAwaitIndex) {
		return took * min(took, slowIndexStep) / slowIndexStep
	}
	return 3 * took
}
