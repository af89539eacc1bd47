package placement

import "github.com/cascade-kv/cascade/internal/shard"

// ZoneOf returns a node's zone, or "" if the node is unknown or has none.
func (l *Layout) ZoneOf(id shard.NodeID) shard.Zone {
	n, _ := l.Node(id)
	return n.Zone
}

// AtLevel returns the node as a layout of some level may list it.
func (n Node) AtLevel(level shard.Level) Node {
	if level < shard.Level5 {
		n.Zone = ""
	}
	return n
}
