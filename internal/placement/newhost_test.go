package placement

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestNewHostsMakeNoEquallyBusyHostContended(t *testing.T) {
	bug := knownbug.Always(t, "new-node-makes-equal-hosts-contended", "equally busy hosts are marked")
	var gauge Gauge
	marksAmong := func(hosts int) map[string]bool {
		layout, uses := newModel(t, Spec{Shards: 4}, zoned(hosts, hosts, 1, 0)).layout, map[shard.NodeID]ProcessorUse{}
		for _, n := range layout.Nodes {
			use := starvedUse
			use.Processors = n.Host
			uses[n.ID] = use
		}
		for range 120 {
			if marks := gauge.Review(layout, uses, time.Second); len(marks) > 0 {
				return marks
			}
		}
		return nil
	}
	if marks := marksAmong(4); marks != nil {
		t.Fatalf("before the cluster grew, the marks are %v", marks)
	}
	if marks := marksAmong(8); marks != nil {
		bug.Errorf("equally busy hosts are marked: %v", marks)
	}
}
