package control

import (
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// upgraded returns what a layout's Upgraded should be. A rebuilt store has no registration of a node
// that is down, which changes nothing. Nor does an upgrade during a rebuild, which asks about the time before it.
func upgraded(l *placement.Layout, known map[shard.NodeID]registration) bool {
	everyone := true
	for _, node := range l.Nodes {
		r, registered := known[node.ID]
		if registered && !r.Upgraded {
			return false
		}
		everyone = everyone && registered
	}
	return l.Upgraded || everyone && l.Basis == 0
}
