package placement

import "github.com/cascade-kv/cascade/internal/shard"

// Contended reports that a node's host waits far longer for its processors than others of its region do.
// Most hosts of a region are never contended at once, but all of one group's may be.
func (l *Layout) Contended(id shard.NodeID) bool {
	return len(l.ContendedHosts) > 0 && l.ContendedHosts[l.HostOf(id)]
}
