package placement

import (
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// uniteStuck joins the two ends of each move that neither can finish, and reports whether it did.
func (r *roster) uniteStuck() bool {
	stuck := func(group GroupID) bool { return r.Groups[group].Closing && r.stopped(r.facts, group) }
	for _, home := range r.Homes {
		if home.Move.Stage != "" && stuck(home.Group) && stuck(home.Move.Other) && r.unite(home.Group, home.Move.Other) {
			return true
		}
	}
	return false
}

// pool is for when no group runs, so that no move could end. The heir takes in a group that has
// what it lacks, if the cluster has nodes enough to mend it at all.
func (r *roster) pool(heir *team) {
	all := newCrew(heir.spread)
	for _, t := range r.teams {
		for _, n := range t.live.nodes {
			all.add(n)
		}
	}
	if all.lame() {
		return
	}
	for _, t := range r.teams {
		if !t.empty && slices.ContainsFunc(t.live.nodes, heir.craves) && r.unite(heir.group, t.group) {
			return
		}
	}
}

// unite gives a group all the nodes and shards of another at once, if their disks have room. It
// takes no copy from any node, and waits for nothing. The roster is out of date afterwards.
func (r *roster) unite(heir, other GroupID) bool {
	room, ours, theirs := &space{Layout: r.Layout, facts: r.facts}, r.Groups[heir].Nodes, r.Groups[other].Nodes
	present := func(nodes []shard.NodeID) []shard.NodeID {
		return slices.DeleteFunc(slices.Clone(nodes), func(n shard.NodeID) bool { return absent(r.facts, n) })
	}
	if !room.reserve(room.groupBytes(other), present(ours)...) || !room.reserve(room.groupBytes(heir), present(theirs)...) {
		return false
	}
	r.Groups[heir].Nodes, r.Groups[other] = slices.Concat(ours, theirs), Group{Closing: true}
	maps.DeleteFunc(r.Transfers, func(n shard.NodeID, to GroupID) bool { return to == other || slices.Contains(r.Groups[heir].Nodes, n) })
	for id := range r.Homes {
		home := &r.Homes[id]
		if home.Group == other {
			home.Group = heir
		}
		if home.Move.Stage != "" && home.Move.Other == other {
			home.Move.Other = heir
		}
		if home.Move.Other == home.Group {
			home.Move = Move{}
		}
	}
	return true
}
