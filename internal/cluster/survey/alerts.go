package survey

import (
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Alert names the rule in deploy/alerts.yml that fires if a problem lasts, and its
// entry in the runbook. Every problem has one.
type Alert string

// The alerts that stand for problems. The other rules watch trends, which one survey cannot see.
const (
	ShardsUnwritable     Alert = "CascadeShardsUnwritable"
	CopiesStale          Alert = "CascadeCopiesStale"
	SyncSetShort         Alert = "CascadeSyncSetShort"
	ControlStoreUnusable Alert = "CascadeControlStoreUnusable"
	ControlMemberDown    Alert = "CascadeControlMemberDown"
	NodeDown             Alert = "CascadeNodeDown"
	DamagedCopy          Alert = "CascadeDamagedCopy"
	DiskFull             Alert = "CascadeDiskFull"
	DiskStalled          Alert = "CascadeDiskStalled"
	CertificateExpiring  Alert = "CascadeCertificateExpiring"
	// NeedsAttention is for every problem that has no rule of its own.
	NeedsAttention Alert = "CascadeNeedsAttention"
)

// OwnAlerts counts, by alert, the problems that a node can see in its own status. They
// are those of the node, of its copies, and of the sync sets that it leads.
func OwnAlerts(layout *placement.Layout, status *wire.NodeStatus) map[Alert]int {
	s, f := New(layout), newFindings()
	s.Add(status)
	if node, placed := layout.Node(status.Node); placed {
		s.examineNode(f, node)
	}
	spread := s.spansRegions()
	for id := range shard.ID(layout.Shards()) {
		if c := s.Copy(status.Node, id); c != nil && c.Role == wire.Primary {
			s.examineSyncSet(f, id, spread)
		}
	}
	for _, id := range layout.ShardsOf(status.Node) {
		s.examineCopy(f, status.Node, id, Warning)
	}
	counts := map[Alert]int{}
	for _, p := range f.problems {
		counts[p.Alert]++
	}
	return counts
}
