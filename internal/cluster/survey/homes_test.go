package survey

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestHomesShowShardsThatAreAwayAndUnevenLoad(t *testing.T) {
	s := New(&placement.Layout{
		Nodes: []placement.Node{{ID: "a", Region: "east"}, {ID: "b", Region: "west"}}, Groups: []placement.Group{{Nodes: []shard.NodeID{"a", "b"}}},
		Homes:  make([]placement.Home, 4),
		Orders: placement.Orders{RegionHomes: shard.Homes{{Name: "east", Last: 8191, Region: "east"}, {Name: "old", First: 8192, Last: 12287, Region: "west"}}},
	})
	status := &wire.NodeStatus{Node: "a"}
	for id, primary := range []shard.NodeID{"a", "b", "b", "a"} {
		status.Copies = append(status.Copies, wire.CopyStatus{Config: shard.Config{Shard: shard.ID(id), Epoch: 1, Members: []shard.Member{{Node: primary}}}})
	}
	s.Add(status)
	under := func(writes ...uint64) []HomeSummary {
		return s.Homes([]*wire.Pulse{{Traffic: wire.Traffic{Period: 2 * time.Second, Shards: []shard.ID{0, 1, 2, 3}, Reads: make([]uint64, 4), Writes: writes}}})
	}
	for _, homes := range [][]HomeSummary{under(100, 100, 150, 9000), under(0, 0, 4, 0)} {
		if homes[0].Uneven || homes[1].Uneven {
			t.Errorf("a light or even load is called uneven: %+v", homes)
		}
	}
	homes := under(100, 100, 200, 0)
	if !slices.Equal(homes[0].Away, []shard.ID{1}) || len(homes[1].Away) > 0 || homes[0].Uneven || homes[1].Writes != 100 {
		t.Errorf("got %+v", homes)
	}
	var text strings.Builder
	printHomes(&text, homes)
	for _, want := range []string{"Away from the home east, and so slower to write from east: shard 1.", "Uneven load: a shard of the home old"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &text)
		}
	}
}
