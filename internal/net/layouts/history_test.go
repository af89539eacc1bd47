package layouts

import (
	"runtime"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAChangeIsEncodedOnceForAllClients(t *testing.T) {
	const shards, changes = 100, 5
	nodes := []shard.NodeID{"a", "b"}
	versions := []*placement.Layout{{Nodes: []placement.Node{{ID: "a"}, {ID: "b"}}, Groups: []placement.Group{{Nodes: nodes}}, Homes: make([]placement.Home, shards)}}
	var history History
	for i := range changes {
		next := *versions[i]
		next.Version, next.Homes = next.Version+1, make([]placement.Home, shards)
		for id := range next.Homes {
			next.Homes[id].Members = nodes[i%2:]
		}
		history.Note(placement.Diff(versions[i], &next))
		versions = append(versions, &next)
	}
	for _, have := range versions {
		var out wire.Response
		allocations := testing.AllocsPerRun(3, func() { _ = history.Revise(have.Version, changes, &out) })
		got, err := Revised(have, out.Document)
		if err != nil || got.Version != changes || len(placement.Diff(got, versions[changes]).Homes) > 0 {
			t.Errorf("the changes since %d gave another layout: %v", have.Version, err)
		}
		if allocations >= shards {
			t.Errorf("a repeated question took %v allocations, so the changes were encoded again", allocations)
		}
	}
}

func TestALayoutsEncodingOutlastsACollection(t *testing.T) {
	var history History
	layout := &placement.Layout{Version: 1}
	for range 2 { // A stall of seconds could let it lapse once.
		first, _ := history.Encode(layout)
		runtime.GC()
		if again, _ := history.Encode(layout); &again[0] == &first[0] {
			return
		}
	}
	t.Error("the layout was encoded again")
}
