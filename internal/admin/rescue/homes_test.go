package rescue

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestARebuildKeepsTheTagsThatMostNodesGive(t *testing.T) {
	layout := func(version shard.LayoutVersion, first, second shard.Region) *placement.Layout {
		homes := shard.Homes{{Name: first, Last: 99, Region: first}, {Name: second, First: 100, Last: 199, Region: second}}
		return &placement.Layout{Version: version, Orders: placement.Orders{RegionHomes: homes}}
	}
	given, forked := layout(5, "a", "b"), layout(9, "b", "a")
	for name, stored := range map[string]*placement.Layout{"has other homes": forked, "has none": {Version: 12}} {
		got, _, err := chooseLayout(stored, make([]control.Stray, 3), []*placement.Layout{stored, given, given})
		if err != nil || !slices.Equal(got.RegionHomes, given.RegionHomes) {
			t.Errorf("the store went back, and now %s: got %v, %v", name, got.RegionHomes, err)
		}
	}
}
