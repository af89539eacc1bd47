package placement

import (
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// reviewRemovals takes out of the layout the nodes that are being removed, and have freed their copies or fallen silent.
//
// Nobody hears a node that is not in the layout, and a recovery must hear every member (S9). So a node stays while a
// sync set lists it. The facts may be out of date, so a removed node that turns out to be listed is let in again.
func (l *Layout) reviewRemovals(facts Facts) {
	members := sync.OnceValue(func() map[shard.NodeID]bool { return l.allMembers(facts) })
	for node, state := range l.States {
		if !l.GivenUp(node) || state == Removing && l.GroupOf(node) != NoGroup {
			continue
		}
		_, admitted := l.Node(node)
		switch {
		case members()[node]:
			l.States[node] = Removing
		case !admitted || facts.Empty(node) || absent(facts, node):
			l.States[node] = Removed
		}
	}
	l.Nodes = slices.DeleteFunc(l.Nodes, func(n Node) bool { return l.States[n.ID] == Removed })
}

// allMembers returns the nodes that some shard's sync set is known to list.
func (l *Layout) allMembers(facts Facts) map[shard.NodeID]bool {
	members := map[shard.NodeID]bool{}
	for id := range shard.ID(l.Shards()) {
		for _, node := range facts.Members(id) {
			members[node] = true
		}
	}
	return members
}
