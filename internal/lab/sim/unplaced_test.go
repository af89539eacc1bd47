package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// The only intact member has no entry yet, so nothing on its disk names the shard, and a
// planner that was misled has taken the shard from it.
func TestAMemberAnswersForAShardOfWhichItHoldsNothing(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		c, err := newCluster(seed, shape{nodes: 4}, traceOutput(t))
		if err != nil {
			t.Fatal(err)
		}
		c.layout, _ = c.layout.Edit(func(l *placement.Layout) error {
			l.Groups[0].Nodes, l.Homes[0].Members = []shard.NodeID{"f1", "a", "b"}, []shard.NodeID{"a", "b", "f1"}
			return nil
		})
		for _, n := range c.nodes {
			n.kill()
			n.layout = c.layout
		}
		c.byID["a"].wipe()
		c.byID["b"].wipe()
		c.endFaults(false)
		if c.settle(); c.err != nil {
			t.Fatalf("seed %d: %v", seed, c.err)
		}
		if generation := c.store.config(0).Generation; generation != 0 {
			t.Fatalf("seed %d: it took an operator, and the generation is %d", seed, generation)
		}
	}
}
