// Package slots tells Redis Cluster clients which node of their region to use for each shard.
//
// Such a client carries no position, so its reads stay in order only while one node gives
// them all. Each shard therefore has one owner in a region, and the others redirect to it.
// Every node ranks the same candidates, and the first that answers is the owner.
//
// Only the first of the ranking may read behind the primary, and only while it hears from
// the second. A stand-in's reads are linearizable, so it can be behind no earlier owner.
package slots

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Options configure a Map.
type Options struct {
	Self   shard.NodeID
	Layout func() *placement.Layout
	Now    func() shard.Instant
	// Probe reports whether a node answers before ctx ends, and takes cluster clients.
	Probe func(ctx context.Context, node shard.NodeID) bool
}

// Map is one node's view of who owns each shard. It does nothing until it is asked.
type Map struct {
	opts  Options
	ctx   context.Context
	table atomic.Pointer[table]

	mu         sync.Mutex
	neighbours map[shard.NodeID]*neighbour
}

// table is what follows from one layout.
type table struct {
	layout *placement.Layout
	ranks  [][]*neighbour // By shard. Each ends with this node, at the latest.
	// firstSince says, by shard, since when this node has been first, with no move under way. Zero means that it is not.
	firstSince []shard.Instant
	seconds    []*neighbour // By shard: who would stand in for this node, or nil.
	// keptUntil says, by shard, how long this node stays an owner though a layout has put
	// another first. That one may not have the layout yet, and would send the client back.
	keptUntil []shard.Instant
}

// New returns a Map that probes other nodes until ctx ends.
func New(ctx context.Context, opts Options) *Map {
	return &Map{opts: opts, ctx: ctx, neighbours: map[shard.NodeID]*neighbour{}}
}

func (m *Map) current() *table {
	if t := m.table.Load(); t != nil && t.layout == m.opts.Layout() {
		return t
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	old, layout := m.table.Load(), m.opts.Layout()
	if old == nil || old.layout != layout {
		m.table.Store(m.build(layout, old))
	}
	if old == nil {
		go m.watch()
	}
	return m.table.Load()
}

func (m *Map) build(layout *placement.Layout, old *table) *table {
	n, now := layout.Shards(), m.opts.Now()
	t := &table{
		layout: layout, ranks: make([][]*neighbour, n), seconds: make([]*neighbour, n),
		firstSince: make([]shard.Instant, n), keptUntil: make([]shard.Instant, n),
	}
	self, _ := layout.Node(m.opts.Self)
	self.ID = m.opts.Self // It may have been removed.
	for id, nodes := range rank(layout, self.Region) {
		place := slices.IndexFunc(nodes, func(node placement.Node) bool { return node.ID == self.ID })
		above := nodes
		if place >= 0 {
			above = nodes[:place]
		}
		for _, node := range above {
			t.ranks[id] = append(t.ranks[id], m.neighbour(node))
		}
		t.ranks[id] = append(t.ranks[id], m.neighbour(self))
		if old != nil {
			if t.keptUntil[id] = old.keptUntil[id]; len(old.ranks[id]) == 1 {
				t.keptUntil[id] = now.Add(probeTimeout)
			}
		}
		if place != 0 || layout.Homes[id].Move.Stage != "" {
			continue
		}
		if t.firstSince[id] = now; old != nil {
			t.firstSince[id] = cmp.Or(old.firstSince[id], now)
		}
		if len(nodes) > 1 {
			t.seconds[id] = m.neighbour(nodes[1])
		}
	}
	return t
}

// rank orders each shard's candidates by rendezvous hashing, so that a node which comes
// or goes changes no other node's shards.
func rank(layout *placement.Layout, region shard.Region) [][]placement.Node {
	byGroup := map[placement.GroupID][]placement.Node{}
	ranks := make([][]placement.Node, layout.Shards())
	for id, home := range layout.Homes {
		if _, known := byGroup[home.Group]; !known {
			byGroup[home.Group] = candidates(layout, home.Group, region)
		}
		lot := func(n placement.Node) uint64 {
			// A client finds a new owner by asking another, so they must not all be on one host.
			if id == 1 && len(ranks[0]) > 0 && n.Host == ranks[0][0].Host {
				return 1<<63 | xxh3.HashString(string(n.ID))
			}
			return xxh3.HashStringSeed(string(n.ID), uint64(id)) >> 1
		}
		ranks[id] = slices.SortedFunc(slices.Values(byGroup[home.Group]), func(a, b placement.Node) int { return cmp.Compare(lot(a), lot(b)) })
	}
	return ranks
}

// maxForwarding bounds the candidates for a group that has no copy in the region.
const maxForwarding = 8

// candidates returns the group's serving nodes in a region. If it has none, others there
// forward for it: a client that was sent to another region would learn that one's owners.
func candidates(layout *placement.Layout, group placement.GroupID, region shard.Region) (nodes []placement.Node) {
	serves := func(n placement.Node) bool {
		return n.Region == region && layout.States[n.ID] == "" && !layout.Newcomers[n.ID]
	}
	for _, id := range layout.Groups[group].Nodes {
		if n, _ := layout.Node(id); serves(n) {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) > 0 {
		return nodes
	}
	for _, n := range layout.Nodes {
		if serves(n) && len(nodes) < maxForwarding {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// First reports, without waiting, that this node is a shard's owner whoever else is up.
func (m *Map) First(id shard.ID) bool { return len(m.current().ranks[id]) == 1 }

// Owner returns a shard's owner. It may wait for probes.
func (m *Map) Owner(id shard.ID) placement.Node {
	t := m.current()
	rank := t.ranks[id]
	if m.opts.Now() < t.keptUntil[id] {
		rank = rank[len(rank)-1:]
	}
	for _, n := range rank[:len(rank)-1] {
		if m.answers(m.ctx, n, verdictLife) {
			return n.Node
		}
	}
	return rank[len(rank)-1].Node
}

// MaxAge returns how old a read of a shard may be that arrived at a given time.
func (m *Map) MaxAge(id shard.ID, arrival shard.Instant) time.Duration {
	t := m.current()
	since := t.firstSince[id]
	if second := t.seconds[id]; second != nil {
		if arrival.Sub(shard.Instant(second.heardAt.Load())) > probeTimeout {
			return 0
		}
		since = max(since, shard.Instant(second.steadySince.Load()))
	}
	if since == 0 {
		return 0
	}
	return max(0, arrival.Sub(since)-settleTime)
}

// Range is a run of slots with one owner.
type Range struct {
	First, Last int
	Owner       placement.Node
}

// Ranges returns the owners of all slots, in order. A client asks because it is new or
// has met trouble, so the nodes are probed afresh. One that is slow to answer is passed
// over, which costs a redirection at worst.
func (m *Map) Ranges() (ranges []Range) {
	t := m.current()
	ctx, cancel := context.WithTimeout(m.ctx, probeEvery)
	defer cancel()
	began, probed := m.opts.Now(), map[*neighbour]bool{}
	for _, rank := range t.ranks {
		for _, n := range rank[:len(rank)-1] {
			if !probed[n] {
				probed[n] = true
				m.startProbe(n)
			}
		}
	}
	firstSlot := func(id int) int { return (id*shard.MaxShards + len(t.ranks) - 1) / len(t.ranks) }
	for id, rank := range t.ranks {
		for len(rank) > 1 && !m.answers(ctx, rank[0], m.opts.Now().Sub(began)) {
			rank = rank[1:]
		}
		if last := len(ranges) - 1; last < 0 || ranges[last].Owner != rank[0].Node {
			ranges = append(ranges, Range{First: firstSlot(id), Owner: rank[0].Node})
		}
		ranges[len(ranges)-1].Last = firstSlot(id+1) - 1
	}
	return ranges
}
