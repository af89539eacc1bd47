package placement

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func nodesIn(regions ...shard.Region) (nodes []Node) {
	for i, region := range regions {
		name := fmt.Sprint("n", i)
		nodes = append(nodes, Node{ID: shard.NodeID(name), Region: region, Host: name, Addr: name})
	}
	return nodes
}

func placedIn(t *testing.T, table Distances, regions ...shard.Region) *Layout {
	t.Helper()
	layout, err := Plan(Spec{Shards: 1, Nodes: len(regions), Distances: table}, nodesIn(regions...))
	if err != nil {
		t.Fatal(err)
	}
	return &layout
}

var eastAndWest = Distances{Regions: []shard.Region{"east", "west"}, RTT: [][]float64{{0, 70}, {70, 0}}}

func TestNodesAreAdmittedOnlyInKnownRegions(t *testing.T) {
	tabled, bare := placedIn(t, eastAndWest, "east", "east", "eats"), placedIn(t, Distances{}, "east", "east", "west")
	unnamed := placedIn(t, Distances{}, "r0", "r0", "r0")
	for i, c := range []struct {
		layout   *Layout
		id       shard.NodeID
		region   shard.Region
		admitted bool
	}{
		{tabled, "new", "west", true}, {tabled, "new", "eats", false}, {tabled, "new", DefaultRegion, false},
		{tabled, "n0", "eats", false}, {tabled, "n2", "eats", true}, // An earlier release let n2 in.
		{bare, "new", "west", true}, {bare, "new", "wset", false}, {bare, "n0", DefaultRegion, false},
		{unnamed, "new", "r1", true}, {unnamed, "new", "east", false},
	} {
		node := Node{ID: c.id, Region: c.region, Host: "h", Addr: "elsewhere"}
		_, admitted := Admit(*c.layout, node)
		if err := c.layout.CheckRegion(node); admitted != c.admitted || errors.Is(err, ErrRegion) == c.admitted {
			t.Errorf("case %d: admitted is %t, and the check gave %v", i, admitted, err)
		}
	}
}

func TestSlipsShowAmongTheFirstNodesWithoutATable(t *testing.T) {
	for regions, want := range map[[2]shard.Region]bool{
		{"eu-west", DefaultRegion}: true, {"eu-west", "EU_West"}: true, {"us-east-1", "us-east-2"}: false, {"r0", "r1"}: false,
	} {
		if err := CheckRegionNames(nodesIn(regions[:]...)); errors.Is(err, ErrRegion) != want {
			t.Errorf("%v gave %v", regions, err)
		}
	}
}

func TestAnAddedRegionTravelsWithAChange(t *testing.T) {
	type trips = map[shard.Region]time.Duration
	old := placedIn(t, eastAndWest, "east", "east", "west")
	next, err := old.Edit(func(l *Layout) error {
		return l.AddRegion("south", trips{"east": 20 * time.Millisecond, "west": 90 * time.Millisecond})
	})
	if err != nil {
		t.Fatal(err)
	}
	want := Distances{Regions: []shard.Region{"east", "west", "south"}, RTT: [][]float64{{0, 70, 20}, {70, 0, 90}, {20, 90, 0}}}
	change := Diff(old, next)
	if got, err := old.Apply(change); err != nil || !got.Distances.Equal(want) || !change.Concerns(old, "n0") || len(old.Regions()) != 2 {
		t.Errorf("got %+v and %v", got, err)
	}
	for want, edit := range map[string]func(*Layout) error{
		"to west is missing": func(l *Layout) error { return l.AddRegion("south", trips{"east": 1}) },
		`no region "wset"`:   func(l *Layout) error { return l.AddRegion("south", trips{"east": 1, "wset": 1}) },
		"must be from 0":     func(l *Layout) error { return l.AddRegion("south", trips{"east": 1, "west": -1}) },
		"no name":            func(l *Layout) error { return l.AddRegion("", nil) },
		`lacks the region "west"`: func(l *Layout) error {
			return l.SetDistances(Distances{Regions: []shard.Region{"east"}, RTT: [][]float64{{0}}})
		},
	} {
		if _, err := old.Edit(edit); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
