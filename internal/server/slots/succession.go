package slots

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Succession names the nodes to which clients may have sent a shard's commands, before their maps named the present owner.
// It is never changed in place.
type Succession struct {
	Since time.Time
	// Rank orders successions that wait for each other. The higher one does not give way.
	Rank    time.Time
	Formers []shard.NodeID
	backAt  shard.Instant // It covers the stand-ins up to then.
	until   shard.Instant // Maps may be old up to then, even if no former owner has seen a sign of it.
}

// successions follows the owners of the node's region through every layout.
type successions struct {
	mu        sync.Mutex // For changes.
	of        []atomic.Pointer[Succession]
	changedAt atomic.Int64
	backAt    atomic.Int64 // When this node started, or was last found to be in touch again.
}

// Follow must be told of each layout before Options.Layout returns it.
func (m *Map) Follow(old, next *placement.Layout) {
	if sameCandidates(old, next) {
		return
	}
	self, _ := next.Node(m.opts.Self)
	s, before, after, now := &m.successions, rank(old, self.Region), rank(next, self.Region), m.opts.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	shards, ranked := min(len(before), len(after), len(s.of)), time.Now()
	for id := range shards {
		if firstOf(before[id]) == m.opts.Self && firstOf(after[id]) != m.opts.Self {
			ranked = ranked.Add(-newsTime) // Its own heir must not give way to it, though that may have had the layout first.
			break
		}
	}
	for id := range shards {
		was, is := firstOf(before[id]), firstOf(after[id])
		if was == is {
			continue
		}
		formers := []shard.NodeID{was}
		if last := s.of[id].Load(); last != nil && now < last.until {
			formers = append(formers, last.Formers...)
		}
		formers = slices.DeleteFunc(formers, func(n shard.NodeID) bool { return n == is || n == "" })
		s.of[id].Store(&Succession{Since: time.Now(), Rank: ranked, Formers: formers, until: now.Add(MapLife)})
		s.changedAt.Store(int64(now))
	}
}

func firstOf(rank []placement.Node) shard.NodeID {
	if len(rank) == 0 {
		return ""
	}
	return rank[0].ID
}

func sameCandidates(a, b *placement.Layout) bool {
	return len(a.Nodes) == len(b.Nodes) && maps.Equal(a.States, b.States) && maps.Equal(a.Newcomers, b.Newcomers) &&
		slices.EqualFunc(a.Groups, b.Groups, func(g, h placement.Group) bool { return slices.Equal(g.Nodes, h.Nodes) }) &&
		slices.EqualFunc(a.Homes, b.Homes, func(g, h placement.Home) bool { return g.Group == h.Group })
}

// Succession returns nil unless this node has taken a shard over, and other nodes may still have its commands.
// Others may have stood in for it until it started, was last cut off, or last stalled.
func (m *Map) Succession(id shard.ID, stalledAt shard.Instant) *Succession {
	t, all := m.current(), &m.successions
	if len(t.ranks[id]) > 1 {
		return m.succeedDeparting(t.ranks[id][:len(t.ranks[id])-1])
	}
	s, backAt := all.of[id].Load(), max(stalledAt, shard.Instant(all.backAt.Load()))
	if s == nil || s.backAt < backAt {
		s = m.succeedStandIns(id, t, backAt)
	}
	if len(s.Formers) == 0 {
		return nil
	}
	return s
}

func (m *Map) succeedStandIns(id shard.ID, t *table, backAt shard.Instant) *Succession {
	all := &m.successions
	all.mu.Lock()
	defer all.mu.Unlock()
	// Most stalls change no map, so a recent change of the layout ranks above them.
	next := &Succession{Since: time.Now(), Rank: time.Now().Add(-MapLife), Formers: slices.Clone(t.standIns[id]), backAt: backAt}
	if last := all.of[id].Load(); last != nil {
		next.Formers, next.until = append(next.Formers, last.Formers...), last.until
		if last.Rank.After(next.Rank) {
			next.Rank = last.Rank
		}
	}
	slices.Sort(next.Formers)
	next.Formers = slices.DeleteFunc(slices.Compact(next.Formers), func(n shard.NodeID) bool { return n == m.opts.Self })
	all.of[id].Store(next)
	return next
}

// noteStandIn follows the sending of a shard's clients to a node that its standIns may lack.
func (m *Map) noteStandIn(id shard.ID, node shard.NodeID) {
	all := &m.successions
	all.mu.Lock()
	defer all.mu.Unlock()
	var next Succession
	if last := all.of[id].Load(); last != nil {
		next = *last
	}
	if !slices.Contains(next.Formers, node) {
		next.Formers = append(slices.Clone(next.Formers), node)
		all.of[id].Store(&next)
	}
}

// MapsMayBeOld reports that it is too early to take a lack of writes at the former owners for the end of a succession.
func (m *Map) MapsMayBeOld(s *Succession) bool { return m.opts.Now() < s.until }

// Forget takes a former owner out of a shard's succession, unless a later one has begun.
func (m *Map) Forget(id shard.ID, of *Succession, former shard.NodeID) {
	s := &m.successions
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.of[id].Load(); last != nil && last.Since.Equal(of.Since) {
		rest := *last
		rest.Formers = slices.DeleteFunc(slices.Clone(rest.Formers), func(n shard.NodeID) bool { return n == former })
		s.of[id].Store(&rest)
	}
}

// Answers reports whether a node serves cluster clients. It may wait for a probe.
func (m *Map) Answers(id shard.NodeID) bool {
	n := m.listed(id)
	return n != nil && (n.departing(m.opts.Now) != nil || m.answers(m.ctx, n, verdictLife))
}

// listed returns nil for a node that the layout lacks.
func (m *Map) listed(id shard.NodeID) *neighbour {
	node, listed := m.opts.Layout().Node(id)
	if !listed {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.neighbour(node)
}

// untilNewsSpreads returns for how long a new owner may not know that it is one. No client is sent there before.
func (m *Map) untilNewsSpreads() time.Duration {
	changedAt := shard.Instant(m.successions.changedAt.Load())
	if changedAt == 0 {
		return 0
	}
	return changedAt.Add(newsTime).Sub(m.opts.Now())
}
