package slots

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// departure is a node's word that it is leaving the maps, and will serve its clients until they have noticed.
type departure struct {
	since time.Time
	until shard.Instant
}

// Successors returns every node that could stand in for this one.
func (m *Map) Successors() (all []shard.NodeID) {
	t, seen := m.current(), map[shard.NodeID]bool{m.opts.Self: true}
	for _, nodes := range rank(t.layout, t.self.Region) {
		if place := slices.IndexFunc(nodes, func(n placement.Node) bool { return n.ID == m.opts.Self }); place >= 0 {
			for _, n := range nodes[place:] {
				if !seen[n.ID] {
					all, seen[n.ID] = append(all, n.ID), true
				}
			}
		}
	}
	return all
}

// Depart puts this node last for every shard, for good. The other nodes' probes of it must fail from now on.
func (m *Map) Depart() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.departed.Store(true)
	m.table.Store(nil)
}

// Departed reports that Depart has been called.
func (m *Map) Departed() bool { return m.departed.Load() }

// ExpectDeparture must come before another node's Depart.
func (m *Map) ExpectDeparture(id shard.NodeID) {
	if n := m.listed(id); n != nil {
		n.departure.Store(&departure{since: time.Now(), until: m.opts.Now().Add(departureLife)})
	}
}

// departing returns nil unless the node may still be serving the clients that it sends away.
func (n *neighbour) departing(now func() shard.Instant) *departure {
	if d := n.departure.Load(); d != nil && now() < d.until {
		return d
	}
	return nil
}

// succeedDeparting returns nil unless some of the nodes that rank before this one are departing.
func (m *Map) succeedDeparting(before []*neighbour) (s *Succession) {
	for _, n := range before {
		d := n.departing(m.opts.Now)
		if d == nil {
			continue
		}
		if s == nil {
			s = new(Succession)
		}
		if s.Formers = append(s.Formers, n.ID); d.until > s.until {
			s.Since, s.Rank, s.until = d.since, d.since, d.until
		}
	}
	return s
}
