package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestARepairDialsNoOtherRegion(t *testing.T) {
	const idleAfter = 45 * time.Second // Then a real lane may close.
	for name, lost := range map[string][]shard.NodeID{"primary": {"a"}, "near": {"b"}, "far": {"c"}, "region": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, err := newCluster(1, shape{nodes: 24, regions: 6, shards: 2}, nil)
			if err != nil {
				t.Fatal(err)
			}
			c.advance(time.Minute)
			var open []*link
			for _, l := range slices.Concat(c.network.links...) {
				if c.now.sub(l.lanes[wire.Live].arrivesAt) < idleAfter && c.now.sub(l.lanes[wire.Control].arrivesAt) < idleAfter {
					open = append(open, l)
				}
			}
			for _, n := range c.nodes {
				if slices.Contains(lost, n.ID) || lost == nil && n.Region == c.byID["a"].Region {
					n.cutPower(false)
				}
			}
			c.advance(5 * time.Second)
			config := c.store.config(0)
			if c.err != nil || config.Epoch == 1 || len(config.Members) != shard.FullSet {
				t.Fatalf("the sync set is %v: %v", config, c.err)
			}
			primary := c.byID[config.Primary().Node]
			for _, m := range config.Secondaries() {
				n := c.byID[m.Node]
				warm := slices.Contains(open, c.network.link(primary, n)) && slices.Contains(open, c.network.link(n, primary))
				if n.Region != primary.Region && !warm {
					t.Errorf("%s had to dial %s", primary.ID, n.ID)
				}
			}
		})
	}
}
