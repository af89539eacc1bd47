package control

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOnlyRegionsOfTheTableArePlacedAndItCanGrow(t *testing.T) {
	t.Parallel()
	table := placement.Distances{Regions: []shard.Region{"r1", "r2", "r3"}, RTT: [][]float64{{0, 1, 1}, {1, 0, 1}, {1, 1, 0}}}
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1, Distances: table})
	stop := serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 4)
	await := watch(t, c)
	if _, placed := await(3).Node("n0"); placed {
		t.Fatal("n0 was placed, in a region that the table lacks")
	}
	_, err := c.Order(t.Context(), func(l *placement.Layout) error {
		return l.AddRegion("r0", map[shard.Region]time.Duration{"r1": time.Second, "r2": 0, "r3": 0})
	})
	must(t, err)
	if got := await(4).Distances.Between("r1", "r0"); got != time.Second {
		t.Errorf("a watcher has the round trip %v", got)
	}

	stop()
	serve(t, m) // With the first table.
	join(t, c, 6, 7)
	await(5)
}
