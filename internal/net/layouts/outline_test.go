package layouts

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAnOutlineKeepsTheGroupsHomesAndRounds(t *testing.T) {
	near, far := []shard.NodeID{"a", "b"}, []shard.NodeID{"c", "a"}
	whole := &placement.Layout{
		Cluster: "x", Version: 7, Groups: make([]placement.Group, 3),
		Nodes:     []placement.Node{{ID: "a", Region: "near"}, {ID: "b", Region: "near"}, {ID: "c", Region: "far"}},
		Distances: placement.Distances{Regions: []shard.Region{"near", "far"}, RTT: [][]float64{{0, 50}, {50, 0}}},
		Homes:     []placement.Home{{Members: near}, {Members: near}, {Group: 2, Members: far}, {Members: near}},
	}
	whole.Level, whole.RegionHomes = shard.NewestLevel, shard.Homes{{Name: "near", Region: "near", Last: 99}}
	document, _ := json.Marshal(OutlineOf(whole, "near"))
	outline, err := ParseOutline(document)
	if err != nil {
		t.Fatal(err)
	}
	got := outline.Layout()
	sameGroups := slices.EqualFunc(got.Homes, whole.Homes, func(a, b placement.Home) bool { return a.Group == b.Group })
	if !sameGroups || got.Levels != whole.Levels || !slices.Equal(got.RegionHomes, whole.RegionHomes) {
		t.Errorf("%s became %+v", document, got)
	}
	if want := []time.Duration{0, 0, 100 * time.Millisecond}; !slices.Equal(outline.Rounds, want) {
		t.Errorf("the rounds are %v, want %v", outline.Rounds, want)
	}
}

func TestUnusableOutlinesAreRefused(t *testing.T) {
	for _, groups := range []string{"", "0,1", "-1"} {
		if _, err := ParseOutline([]byte(`{"rounds":[0],"groups":[` + groups + `]}`)); err == nil {
			t.Errorf("accepted the groups [%s]", groups)
		}
	}
}
