package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A newcomer has joined a group that holds shards, and does not yet serve them all.
// It builds its copies at the pace of a move, and clients read elsewhere.

// Halted reports that a pause keeps a newcomer from building a copy. The moves
// that are under way still end.
func (l *Layout) Halted(id shard.ID, node shard.NodeID) bool {
	return l.Policy.Paused && l.Newcomers[node] && l.Homes[id].Move.Stage == ""
}

// reviewNewcomers ends the pacing of those that have caught up, and of those that a
// group needs now.
func (l *Layout) reviewNewcomers(facts Facts) {
	if len(l.Newcomers) == 0 {
		return
	}
	for i, g := range l.EachGroup {
		var newcomers []shard.NodeID
		var others, absent []Node
		for _, id := range g.Nodes {
			if n, _ := l.Node(id); l.Newcomers[id] {
				newcomers = append(newcomers, id)
			} else if facts.Silence(id) < absentAfter {
				others = append(others, n)
			} else {
				absent = append(absent, n)
			}
		}
		for _, node := range newcomers {
			lacks := func(id shard.ID) bool { return l.Homes[id].Group == i && !facts.Serves(node, id) }
			if facts.Answered(node) && l.needs(node, others, absent) || !slices.ContainsFunc(l.shardsIn(i), lacks) {
				delete(l.Newcomers, node)
			}
		}
	}
}

// needs reports that without a newcomer, the nodes that answer cannot fill a sync set,
// or only within one region where they used to have two.
// A group's first far node is not hurried while two members can commit, since they would then have to wait for it.
func (l *Layout) needs(newcomer shard.NodeID, others, absent []Node) bool {
	if hosts := countHosts(others); hosts < shard.FullSet {
		old := slices.Concat(others, absent)
		return hosts < shard.MinSet || l.LocalSync || !sameRegion(old) || l.RegionOf(newcomer) == old[0].Region
	}
	elsewhere := func(n Node) bool { return n.Region != others[0].Region }
	return !l.LocalSync && l.RegionOf(newcomer) != others[0].Region && !slices.ContainsFunc(others, elsewhere) && slices.ContainsFunc(absent, elsewhere)
}
