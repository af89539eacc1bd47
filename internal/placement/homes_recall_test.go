package placement

import (
	"errors"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func inOneRegion() *Layout {
	return &Layout{Nodes: []Node{{Region: "a"}}, Homes: make([]Home, 8), Orders: Orders{Levels: shard.Levels{Level: shard.Level2}}}
}

func TestNoHomeIsAddedDuringARebuild(t *testing.T) {
	l := inOneRegion()
	l.Basis = 7
	if err := l.AddHomes(AllRegions); !errors.Is(err, errHomesRebuild) || len(l.RegionHomes) > 0 {
		t.Errorf("got %v and %v", l.RegionHomes, err)
	}
}

func TestHomesThatARestoreReplacedAreNotRecalled(t *testing.T) {
	before, backup := inOneRegion(), shard.Homes{{Name: "a", First: 5, Last: 9, Region: "a"}}
	if err := before.AddHomes(AllRegions); err != nil {
		t.Fatal(err)
	}
	after := *before
	if err := after.AdoptHomes(backup); err != nil || !after.KeepsTags(before) || before.KeepsTags(&after) {
		t.Errorf("the restore does not follow the empty cluster: %v", err)
	}
	for _, rebuilt := range []Layout{*before, after} {
		if rebuilt.RecallHomes(before, before, &after); !slices.Equal(rebuilt.RegionHomes, backup) {
			t.Errorf("got %v", rebuilt.RegionHomes)
		}
	}
}
