package placement

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A primary with an old layout may recruit a node that the next layout has removed.
func TestARemovedMemberIsNoSecondRegion(t *testing.T) {
	l := mustPlan(t, Spec{Shards: 1, Followers: 3}, planFleet(6, 2, 1))
	for _, members := range [][]shard.NodeID{{"n0", "n2", "gone"}, {"gone", "n0", "n2"}, {"n0", "gone"}} {
		if !l.Confined(0, members) {
			t.Errorf("%v count as two regions", members)
		}
	}
	if members := []shard.NodeID{"gone", "n0", "n1"}; l.Confined(0, members) {
		t.Errorf("%v count as one region", members)
	}
}
