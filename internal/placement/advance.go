package placement

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Facts is what the planner has last heard from the nodes. They decide when a step
// is taken. No promise rests on them, since a node frees a copy only by rule S11.
type Facts interface {
	// Silence is how long a node has not answered, or zero if it did when last asked.
	Silence(node shard.NodeID) time.Duration
	// Answered reports that a node answered when it was last asked.
	Answered(node shard.NodeID) bool
	// Serves reports that a node's copy of a shard is up to date.
	Serves(node shard.NodeID, id shard.ID) bool
	// SinceGain is how long a node has answered without any more of its copies beginning to serve.
	SinceGain(node shard.NodeID) time.Duration
	// Empty reports that a node has no copy left.
	Empty(node shard.NodeID) bool
	// SyncSet returns a shard's members if it takes writes, and otherwise nil.
	SyncSet(id shard.ID) []shard.NodeID
	// Members returns them also if it takes none, provided that one of them answers.
	Members(id shard.ID) []shard.NodeID
	// Weights gives each shard's size and load as one number, about 1 on average.
	// It is nil until they are known, and seasoned once they rest on a long watch.
	Weights() (weights []float64, seasoned bool)
	// Size is the bytes that one copy of a shard takes, or zero if that is not known.
	Size(id shard.ID) int64
	// Disk is what a node last said of its disk.
	Disk(node shard.NodeID) Disk
	// Contention and ContendedHosts are a Gauge's figure for a host, and the result of its last review.
	Contention(host string) Contention
	ContendedHosts() map[string]bool
}

func absent(facts Facts, node shard.NodeID) bool { return facts.Silence(node) >= absentAfter }

// Advance takes the next steps toward a layout's orders, within Edit. It needs no
// memory beyond the layout, so any planner can go on where another stopped. While
// nodes are arriving it leaves them idle, so that they can form a group together.
func (l *Layout) Advance(facts Facts, arriving bool) {
	old := l.clone()
	clear(l.Full)
	l.ContendedHosts = facts.ContendedHosts()
	l.advanceMoves(facts)
	l.releaseNodes(facts)
	l.noticeDeaths(facts)
	l.reviewExcused(facts)
	if !l.Policy.Paused && !arriving {
		l.drainLaggards(facts)
		l.regroup(facts)
	}
	l.reviewNewcomers(facts)
	l.seatHomes(facts)
	l.reseat(facts)
	l.rerank(facts)
	if !l.Policy.Paused && !arriving {
		l.startMoves(facts)
		l.evenPrimaries(facts)
	}
	if l.carryNeeds(old, facts); !l.Policy.Paused && !arriving {
		l.reviewSplit(old, facts)
	}
}

// noticeDeaths keeps the state Dead up to date. When half of the nodes are silent,
// the fault is more likely to be the planner's, and none is given up.
func (l *Layout) noticeDeaths(facts Facts) {
	answered := 0
	for _, n := range l.Nodes {
		if facts.Answered(n.ID) {
			answered++
		}
	}
	for _, n := range l.Nodes {
		switch state := l.States[n.ID]; {
		case state == Dead && facts.Answered(n.ID):
			delete(l.States, n.ID)
		case state == "" && facts.Silence(n.ID) > l.Policy.ReplaceAfter && 2*answered > len(l.Nodes):
			l.States[n.ID] = Dead
			delete(l.Transfers, n.ID)
		}
	}
}

// releaseNodes takes out of their groups the nodes that can be done without, and
// out of the layout those that are being removed and have freed their copies.
func (l *Layout) releaseNodes(facts Facts) {
	l.reviewRemovals(facts)
	for i, g := range l.EachGroup {
		if !g.Closing && !slices.ContainsFunc(g.Nodes, l.outgoing) {
			continue
		}
		ids := l.shardsIn(i)
		for _, node := range g.Nodes {
			if free := g.Closing && len(ids) == 0 || l.outgoing(node) && l.dispensable(facts, i, ids, node); !free {
				continue
			}
			l.dropFollower(i, node)
			if to, transferred := l.Transfers[node]; transferred {
				delete(l.Transfers, node)
				l.addFollower(to, node)
			}
		}
	}
}

// dispensable reports that a group's shards have full sync sets without a node, and
// that any node which came in its place has caught up. A dead node that has no
// replacement stays, since it may come back with its copies. Only a node in a second
// region replaces the last one there (S12), also while one region is allowed, since that may end.
func (l *Layout) dispensable(facts Facts, group GroupID, ids []shard.ID, node shard.NodeID) bool {
	staying := l.staying(group)
	_, transferred := l.Transfers[node]
	filling := func(n Node) bool {
		return l.Newcomers[n.ID] || slices.ContainsFunc(ids, func(id shard.ID) bool { return l.Homes[id].Group == group && l.Filling(id, n.ID) })
	}
	// A node that has fallen silent before it had its copies replaces nobody.
	enough := len(slices.DeleteFunc(slices.Clone(staying), func(n Node) bool { return absent(facts, n.ID) && filling(n) })) >= l.Policy.groupSize()
	if transferred && l.Policy.Paused || l.States[node] == Dead && (!enough || l.lastAfar(node, staying, filling)) {
		return false
	}
	if len(ids) > 0 && len(staying) > 0 && l.spread(group) && l.lastAfar(node, staying, filling) || l.lastFourth(node, group, ids) {
		return false
	}
	return !slices.ContainsFunc(ids, func(id shard.ID) bool {
		members := facts.SyncSet(id)
		return len(members) < shard.FullSet || slices.Contains(members, node) || slices.Contains(l.Homes[id].Members, node) ||
			l.Homes[id].Group == group && !caughtUp(facts, staying, id)
	})
}

// lastAfar reports that a node is all that gives the copies on these others a second region.
func (l *Layout) lastAfar(node shard.NodeID, others []Node, filling func(Node) bool) bool {
	home := others[0].Region
	return !l.LocalSync && l.RegionOf(node) != home &&
		!slices.ContainsFunc(others, func(n Node) bool { return n.Region != home && !filling(n) })
}

// expects reports that some node is in transfer to a group.
func (l *Layout) expects(group GroupID) bool {
	for _, to := range l.Transfers {
		if to == group {
			return true
		}
	}
	return false
}

// staying returns the nodes of a group that are not to leave it, in rank order.
func (l *Layout) staying(group GroupID) (nodes []Node) {
	for _, id := range l.Groups[group].Nodes {
		if n, _ := l.Node(id); !l.outgoing(id) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// caughtUp reports that all of these nodes serve a shard, but for the absent.
func caughtUp(facts Facts, nodes []Node, id shard.ID) bool {
	return !slices.ContainsFunc(nodes, func(n Node) bool { return !facts.Serves(n.ID, id) && !absent(facts, n.ID) })
}

// Unsettled returns the nodes on whose progress some step waits.
func (l *Layout) Unsettled() (nodes []shard.NodeID) {
	busy := make([]bool, len(l.Groups))
	filling := writable(l.Newcomers)
	if l.Policy.Paused {
		clear(filling)
	}
	for _, home := range l.Homes {
		for _, node := range home.Unfilled {
			filling[node] = true
		}
		if busy[home.Group] = busy[home.Group] || home.Ordered; home.Move.Stage != "" {
			busy[home.Group], busy[home.Move.Other] = true, true
		}
	}
	leaving := func(node shard.NodeID) bool { return !l.remains(node) }
	for i, g := range l.EachGroup {
		if busy[i] || slices.ContainsFunc(g.Nodes, leaving) {
			nodes = append(nodes, g.Nodes...)
		}
	}
	for _, n := range l.Nodes {
		if l.States[n.ID] == Removing && l.GroupOf(n.ID) == NoGroup || filling[n.ID] && l.States[n.ID] != Dead {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}
