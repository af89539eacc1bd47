package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// loadsPerStep is about how many receipts a node indexes in one step, during which
	// it acknowledges nothing and answers no ping. A page of them counts as pageLoads.
	loadsPerStep = 16 << 10
	pageLoads    = 4 << 10
	// urgentGap is the time between steps while a takeover waits for its index.
	urgentGap = 200 * time.Microsecond
)

// loading is a new member's index of receipts while it is being read from the state (W2).
// It also gets what is applied meanwhile from there.
type loading struct {
	receipts
	last shard.Receipt // The newest that it has.
}

// indexed reads on as far as the step allows, and reports whether the index is complete.
func (s *Set) indexed() bool {
	for s.receipts == nil && s.node.spareLoads > 0 {
		s.loadPage()
	}
	return s.receipts != nil
}

// loadReceipts indexes all that the state remembers, at once.
func (s *Set) loadReceipts() {
	for s.forgetReceipts(); s.receipts == nil; {
		s.loadPage()
	}
}

func (s *Set) forgetReceipts() { s.receipts, s.loading = nil, nil }

func (s *Set) loadPage() {
	if s.loading == nil {
		s.loading = new(loading)
	}
	l, count := s.loading, 0
	more, err := s.host.State.ReceiptsAfter(s.copy.ID, l.last, func(r shard.Receipt) {
		l.add(r, s.host.Awake())
		l.last.Position, l.last.Time = r.Position, r.Time
		count++
	})
	if s.host.Fail(err) || !more {
		s.receipts, s.loading = &l.receipts, nil
		s.node.spareLoads -= count
		return
	}
	s.node.spareLoads -= pageLoads
}

// readyToLead reports that a takeover has the index that it needs. If not, the
// node goes on with it in every step.
func (s *Set) readyToLead() bool {
	if !s.copy.InGeneration() || s.indexed() {
		return true
	}
	if !s.urgent {
		s.urgent = true
		s.node.urgent = append(s.node.urgent, s)
	}
	return false
}

// Index goes on with the takeovers that wait for their index. It comes before the
// Flush of any Set, and returns when it must next be called, or zero.
func (n *Node) Index() shard.Instant {
	if len(n.urgent) == 0 {
		return 0
	}
	waiting := n.urgent
	n.urgent, n.spareLoads = nil, loadsPerStep
	for _, s := range waiting {
		s.urgent = false
		s.Review()
	}
	return n.host.Now.Add(urgentGap)
}
