package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Nodes die for good, nobody replaces them, and the planner has to make do with the rest.
func TestThePlannerMendsGroupsWithoutNewNodes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		regions int
		lame    int // The groups that lose a member, which is the far one if there is one.
	}{
		"a group loses its second region": {2, 1},
		"every group loses a host":        {1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := calmCluster(t, shape{nodes: 6, groups: 2, regions: test.regions, shards: 12})
			p := c.newPlanner()
			c.newLoad(100*time.Millisecond, 10)
			p.order(func(l *placement.Layout) error { l.Policy.ReplaceAfter = placement.MinReplaceAfter; return nil })
			c.advance(time.Second)
			for _, home := range c.layout.Homes[:test.lame] {
				c.byID[home.Members[2]].kill()
			}
			c.advance(2 * placement.MinReplaceAfter)
			mended := func() bool {
				return len(c.layout.Unsettled()) == 0 && !slices.ContainsFunc(c.truths, func(t *truth) bool {
					return len(p.SyncSet(t.id)) < shard.FullSet || c.layout.Groups[c.layout.Homes[t.id].Group].Closing
				})
			}
			if !c.await(time.Minute, time.Second, mended) {
				t.Errorf("the shards are not mended:%s\n%+v", c.describe(0), c.layout)
			}
		})
	}
}
