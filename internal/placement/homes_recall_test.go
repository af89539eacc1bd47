package placement

import (
	"errors"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func inOneRegion() *Layout {
	return &Layout{Nodes: []Node{{Region: "a"}}, Homes: make([]Home, 8)}
}

func TestNoHomeIsAddedDuringARebuild(t *testing.T) {
	l := inOneRegion()
	l.Basis = 7
	if err := l.AddHomes(AllRegions); !errors.Is(err, errHomesRebuild) || len(l.AllHomes()) > 0 {
		t.Errorf("got %v and %v", l.RegionHomes, err)
	}
}

func TestHomesThatARestoreReplacedAreNotRecalled(t *testing.T) {
	before, backup := inOneRegion(), shard.Homes{{Name: "a", First: 5, Last: 9, Region: "a"}}
	if err := errors.Join(before.AddHomes(AllRegions), before.ConfirmHomes()); err != nil {
		t.Fatal(err)
	}
	after := *before
	if err := errors.Join(after.AdoptHomes(backup), after.ConfirmHomes()); err != nil || !after.KeepsTags(before) || before.KeepsTags(&after) {
		t.Errorf("the restore does not follow the empty cluster: %v", err)
	}
	for _, rebuilt := range []Layout{*before, after} {
		if rebuilt.RecallHomes(before, before, &after); !slices.Equal(rebuilt.RegionHomes, backup) {
			t.Errorf("got %v", rebuilt.RegionHomes)
		}
	}
}

func TestAProposedHomeIsKeptUnlessAConfirmedOneClashes(t *testing.T) {
	none, proposed, rival := inOneRegion(), inOneRegion(), inOneRegion()
	proposed.ProposedHomes, rival.RegionHomes = shard.Homes{{Name: "a", Last: 9, Region: "a"}}, shard.Homes{{Name: "b", Last: 5, Region: "b"}}
	if none.KeepsTags(proposed) || !rival.KeepsTags(proposed) {
		t.Error("a node must refuse a layout that forgets a proposed home, and take one whose confirmed home displaces it")
	}
	if none.RecallHomes(proposed); len(none.RegionHomes) > 0 || !slices.Equal(none.ProposedHomes, proposed.ProposedHomes) {
		t.Errorf("a proposed home came back as %+v", none.Orders)
	}
	if none.RecallHomes(proposed, proposed, rival); len(none.ProposedHomes) > 0 || !slices.Equal(none.RegionHomes, rival.RegionHomes) {
		t.Errorf("a proposed home outvoted a confirmed one: %+v", none.Orders)
	}
}
