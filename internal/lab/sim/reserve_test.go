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

func TestTheLossOfARegionWaitsForNoDialOfAWitnessOrAHead(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		c, err := newCluster(seed, shape{nodes: 24, regions: 6}, traceOutput(t))
		if err != nil {
			t.Fatal(err)
		}
		c.advance(warmUp + settleFor)
		c.network.dialsFrom = moment(warmUp)
		var left []*node
		for _, n := range c.nodes {
			if n.Region == c.byID["a"].Region {
				n.cutPower(false)
			} else {
				left = append(left, n)
			}
		}
		c.advance(1500 * time.Millisecond)
		if c.err != nil || slices.ContainsFunc(left, func(n *node) bool { return n.status(0).Committed.Epoch == 1 }) {
			t.Fatalf("seed %d: a copy has nothing from the new primary: %v%s", seed, c.err, c.describe(0))
		}
	}
}
