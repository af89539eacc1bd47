package slots

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Refuge is Heir for a client that can only be sent to a node of its map. It returns another
// machine's node that owns some shard while all are up, or the heir if there is none.
// If that one was down before this node lost touch, it returns an owner of that time,
// unless the client has connected too early to know of any.
func (m *Map) Refuge(slot shard.Slot, connected shard.Instant) (placement.Node, bool) {
	t := m.current()
	id := t.shardOf(slot)
	usual := t.refuges[id]
	if usual == nil {
		return placement.Node{}, false
	}
	survivor := t.survivor(usual, connected)
	if survivor == nil {
		return usual.Node, true
	}
	if len(t.ranks[id]) == 1 {
		m.noteStandIn(id, survivor.ID)
	}
	return survivor.Node, true
}

// survivor returns another machine's owner that has answered well after a silent node last did, or nil.
// It prefers a usual owner, since the maps from before the silence have that too. Those lack a stand-in.
func (t *table) survivor(of *neighbour, connected shard.Instant) (standIn *neighbour) {
	last, silent := of.lastAnswer()
	if !silent {
		return nil
	}
	outlived := func(n *neighbour) bool {
		at, _ := n.lastAnswer()
		return elsewhere(t.self.Node, n.Node) && at.Sub(last) > verdictLife
	}
	for _, rank := range t.ranks {
		if outlived(rank[0]) {
			return rank[0]
		} else if standIn == nil && rank[0] == of && connected > last && outlived(rank[1]) {
			standIn = rank[1]
		}
	}
	return standIn
}

// awaitReturn probes a silent refuge until it answers, whether or not any client asks. Or else a node that is
// cut off long after that one's restart would take it for dead. A silence renews no verdict, since maps would trust that.
func (m *Map) awaitReturn(n *neighbour) {
	if n.awaited.Swap(true) {
		return
	}
	defer n.awaited.Store(false)
	for clock.Sleep(m.ctx, probeTimeout) == nil && slices.Contains(m.current().refuges, n) {
		if _, silent := n.lastAnswer(); !silent {
			return
		}
		ctx, cancel := context.WithTimeout(m.ctx, probeTimeout)
		if m.opts.Probe(ctx, n.ID) == nil {
			<-m.startProbe(n)
		}
		cancel()
	}
}

func (n *neighbour) lastAnswer() (at shard.Instant, silentSince bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.heardAt, n.lostAt != 0
}

func elsewhere(self, n placement.Node) bool {
	return n.ID != self.ID && (self.Host == "" || n.Host != self.Host)
}

// ownerSet has nodes that come first for some shard.
type ownerSet struct {
	nodes []placement.Node
	has   map[shard.NodeID]bool
}

// ownersElsewhere returns those of other machines than self's.
func ownersElsewhere(self placement.Node, ranks [][]placement.Node) ownerSet {
	o := ownerSet{has: map[shard.NodeID]bool{}}
	for _, rank := range ranks {
		if id := firstOf(rank); id != "" && !o.has[id] && elsewhere(self, rank[0]) {
			o.nodes, o.has[id] = append(o.nodes, rank[0]), true
		}
	}
	return o
}

// refuge prefers the best of a shard's other candidates, since those hold it.
func (o ownerSet) refuge(id shard.ID, others []placement.Node) placement.Node {
	best := slices.IndexFunc(others, func(n placement.Node) bool { return o.has[n.ID] })
	if best < 0 && len(o.nodes) > 0 {
		return o.nodes[int(id)%len(o.nodes)]
	}
	return others[max(best, 0)]
}
