// Package slots tells Redis Cluster clients which node of their region to use for each shard.
//
// Each shard has one owner in a region, so that the load is spread and goes to nodes that
// hold the shard. Every node ranks the same candidates, and the first that answers is the owner.
//
// Ownership is only a hint. Nodes may disagree on it, and any node serves any key correctly.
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
	Self shard.NodeID
	// Unlisted describes this node, for a layout that has removed it.
	Unlisted placement.Node
	Layout   func() *placement.Layout
	Now      func() shard.Instant
	// Probe returns nil if a node answers before ctx ends, and takes cluster clients.
	Probe func(ctx context.Context, node shard.NodeID) error
	// Fed reports whether any of this node's copies has just had a proof.
	Fed func() bool
}

// Map is one node's view of who owns each shard. It probes no node until it is asked.
type Map struct {
	opts  Options
	ctx   context.Context
	table atomic.Pointer[table]

	referredAt [shard.MaxShards]atomic.Int64 // By slot: see Refer.

	successions successions
	departed    atomic.Bool

	mu         sync.Mutex
	neighbours map[shard.NodeID]*neighbour
}

// table is what follows from one layout.
type table struct {
	layout *placement.Layout
	self   *neighbour     // It is up unless it is cut off.
	ranks  [][]*neighbour // By shard. Each ends with this node, at the latest.
	// heirs has, by shard, the best candidate but this node, on another machine if there is one, or nil.
	heirs    []*neighbour
	refuges  []*neighbour                // By shard, if it has an heir: see Refuge.
	standIns map[shard.ID][]shard.NodeID // For its own shards, those that clients use while it is away.
	contacts []shard.NodeID
	wards    []*neighbour // The owners that this node could stand in for.
}

// New returns a Map that probes other nodes until ctx ends.
func New(ctx context.Context, opts Options) *Map {
	m := &Map{opts: opts, ctx: ctx, neighbours: map[shard.NodeID]*neighbour{}}
	m.successions.of = make([]atomic.Pointer[Succession], opts.Layout().Shards())
	m.successions.backAt.Store(int64(opts.Now()))
	return m
}

func (m *Map) current() *table {
	if t := m.table.Load(); t != nil && t.layout == m.opts.Layout() {
		return t
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if old, layout := m.table.Load(), m.opts.Layout(); old == nil || old.layout != layout {
		m.table.Store(m.build(layout))
	}
	return m.table.Load()
}

func (m *Map) build(layout *placement.Layout) *table {
	self, listed := layout.Node(m.opts.Self)
	if !listed {
		self = m.opts.Unlisted
		self.ID = m.opts.Self
	}
	t := &table{
		layout: layout, self: m.neighbour(self), contacts: contacts(layout, self), standIns: map[shard.ID][]shard.NodeID{},
		ranks: make([][]*neighbour, layout.Shards()), heirs: make([]*neighbour, layout.Shards()), refuges: make([]*neighbour, layout.Shards()),
	}
	ranks := rank(layout, self.Region)
	owners := ownersElsewhere(self, ranks)
	for id, nodes := range ranks {
		for _, node := range nodes {
			if node.ID != self.ID {
				t.ranks[id] = append(t.ranks[id], m.neighbour(node))
			} else if !m.Departed() {
				break
			}
		}
		t.ranks[id] = append(t.ranks[id], t.self)
		if rank := t.ranks[id]; 1 < len(rank) && len(rank) <= len(nodes) && !slices.Contains(t.wards, rank[0]) {
			t.wards = append(t.wards, rank[0])
		}
		if others := apart(layout, self, nodes); len(others) > 0 {
			t.heirs[id], t.refuges[id] = m.neighbour(others[0]), m.neighbour(owners.refuge(shard.ID(id), others))
		}
		if len(nodes) > 1 && nodes[0].ID == self.ID {
			t.standIns[shard.ID(id)] = []shard.NodeID{nodes[1].ID, t.heirs[id].ID, t.refuges[id].ID}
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

// SlotOf returns a key's slot.
func SlotOf(key []byte) shard.Slot { return shard.Slot(shard.Of(key, shard.MaxShards)) }

func (t *table) shardOf(slot shard.Slot) shard.ID { return slot.Shard(len(t.ranks)) }

// Refer returns a slot's owner, if a client that was last referred at a given time should be
// sent there. That is so if the owner is another node, or a ward has since fallen
// silent: a client that hears nothing from a dead owner has no other cause to renew its map.
//
// It may wait for probes. It refers a slot only once in referEvery, so a client that nodes of
// different opinions send back and forth is served on its return.
func (m *Map) Refer(slot shard.Slot, told shard.Instant) (placement.Node, bool) {
	t, now, last := m.current(), m.opts.Now(), &m.referredAt[slot]
	rank, before, outdated := t.ranks[t.shardOf(slot)], last.Load(), m.lastLoss(t.wards, now) > told
	if m.untilNewsSpreads() > 0 {
		return placement.Node{}, false
	}
	if len(rank) == 1 && !outdated || before != 0 && now.Sub(shard.Instant(before)) < referEvery || !last.CompareAndSwap(before, int64(now)) {
		return placement.Node{}, false
	}
	ctx, cancel := context.WithTimeout(m.ctx, probeEvery)
	defer cancel()
	owner := m.firstUp(ctx, rank, now)
	return owner.Node, owner != t.self || outdated
}

// firstUp returns the first node of a rank that has answered since a time, or else the last.
// One that is slow to answer is passed over.
func (m *Map) firstUp(ctx context.Context, rank []*neighbour, since shard.Instant) *neighbour {
	for len(rank) > 1 && !m.answers(ctx, rank[0], m.opts.Now().Sub(since)) {
		rank = rank[1:]
	}
	return rank[0]
}

// Self returns this node.
func (m *Map) Self() placement.Node { return m.current().self.Node }

// CutOff reports that this node gets no proofs and reaches no other. It may wait for probes.
func (m *Map) CutOff() bool { return !m.answers(m.ctx, m.current().self, verdictLife) }

// Heir returns the node that owns a slot in place of this one, if the region has another.
func (m *Map) Heir(slot shard.Slot) (placement.Node, bool) {
	t := m.current()
	if heir := t.heirs[t.shardOf(slot)]; heir != nil {
		return heir.Node, true
	}
	return placement.Node{}, false
}

// Range is a run of slots with one owner.
type Range struct {
	First, Last int
	Owner       placement.Node
}

// Ranges returns the owners of all slots, in order. A client asks because it is new or
// has met trouble, so the nodes are probed afresh. A node that is cut off names its heirs.
func (m *Map) Ranges() (ranges []Range) {
	t, cutOff := m.current(), m.CutOff()
	time.Sleep(m.untilNewsSpreads())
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
		owner := t.heirs[id]
		if owner == nil || !cutOff {
			owner = m.firstUp(ctx, rank, began)
		}
		if last := len(ranges) - 1; last < 0 || ranges[last].Owner != owner.Node {
			ranges = append(ranges, Range{First: firstSlot(id), Owner: owner.Node})
		}
		ranges[len(ranges)-1].Last = firstSlot(id+1) - 1
	}
	return ranges
}
