package drill

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/harm"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/tree"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

type names = []shard.NodeID

func configOf(epoch shard.Epoch, nodes ...shard.NodeID) shard.Config {
	c := shard.Config{Epoch: epoch}
	for _, node := range nodes {
		c.Members = append(c.Members, shard.Member{Node: node, Boot: 1})
	}
	return c
}

// twoRegions has the sync set a, b, c and the follower d in one region, and
// e > f > g in another.
func twoRegions() *scene {
	all := names{"a", "b", "c", "d", "e", "f", "g"}
	parents := map[shard.NodeID]shard.NodeID{"d": "b", "e": "c", "f": "e", "g": "f"}
	layout := &placement.Layout{Groups: []placement.Group{{Nodes: all}}, Homes: make([]placement.Home, 1)}
	s := survey.New(layout)
	for i, id := range all {
		layout.Nodes = append(layout.Nodes, placement.Node{ID: id, Region: []shard.Region{"near", "far"}[i/4]})
		c := wire.CopyStatus{Config: configOf(1, "a", "b", "c"), Role: wire.Secondary, Writable: true, Serving: true, Parent: parents[id]}
		if c.Parent != "" {
			c.Role = wire.Follower
		}
		s.Add(&wire.NodeStatus{Node: id, Boot: 1, Counts: wire.Counts{TreeBytes: 50}, Copies: []wire.CopyStatus{c}})
	}
	return &scene{Survey: s, rng: rand.New(rand.NewPCG(1, 2))}
}

func TestVictims(t *testing.T) {
	for name, want := range map[string]names{
		"kill-primary": {"a"}, "stall-interior": {"e"}, "stall-head": {"e"},
		"lose-region": {"a", "b", "c", "d"}, "cut-region": {"e", "f", "g"},
	} {
		f, err := Lookup(name)
		if err != nil {
			t.Fatal(err)
		}
		if got := f.choose(twoRegions()); !slices.Equal(got, want) {
			t.Errorf("%s chose %v, want %v", name, got, want)
		}
	}
}

func TestStrayReattachAndFloodAreReported(t *testing.T) {
	before, after := twoRegions(), twoRegions()
	after.Status["d"].Counts = wire.Counts{TreeBytes: 150, Reattaches: 2, Returns: 2}
	after.Status["f"].Counts = wire.Counts{TreeBytes: 150, Reattaches: 1}
	after.Status["g"].Counts = wire.Counts{TreeBytes: 350, RefusedReads: 4, Snapshots: 1, Reattaches: 2, Returns: 1}
	delete(after.Status, "c")
	r := Round{Victims: names{"e"}, Affected: before.beneath(names{"e"})}
	r.noteRefusals(before, after.Survey)
	back, away := wire.Event{Kind: string(replica.Reattached), Reason: tree.MovedBack}, wire.Event{Kind: string(replica.Reattached), Reason: "silent"}
	r.noteMoves(before, after.Survey, map[shard.NodeID][]wire.Event{"g": {back, away}}) // The others' events are lost.
	if !slices.Equal(r.Reattached, names{"f", "g"}) || !slices.Equal(r.MovedBack, names{"d"}) || !slices.Equal(r.Uncounted, names{"c"}) {
		t.Errorf("%v left their parents, %v moved back, and %v were not counted", r.Reattached, r.MovedBack, r.Uncounted)
	}
	r.noteCatchUp(before, after.Survey)
	if !slices.Equal(r.Strays, []Stray{{"g", "silent"}}) || r.TreeBytesRatio != 3 || r.RefusedReads != 4 || r.Snapshots != 1 {
		t.Fatalf("strays %v, ratio %v, refused %d, snapshots %d", r.Strays, r.TreeBytesRatio, r.RefusedReads, r.Snapshots)
	}
}

func TestFloodIsReportedWhenEveryFollowerIsAffected(t *testing.T) {
	before, after := twoRegions(), twoRegions()
	for _, node := range before.followers() {
		after.Status[node].Counts = wire.Counts{TreeBytes: before.Status[node].Counts.TreeBytes + 100}
	}
	after.Status["g"].Counts.TreeBytes += 100
	after.Status["g"].Counts.Reattaches++
	r := Round{Victims: names{"e"}, Affected: without(before.followers(), names{"e"})}
	if r.noteCatchUp(before, after.Survey); r.TreeBytesRatio != 2 {
		t.Errorf("the ratio is %v, want 2", r.TreeBytesRatio)
	}
}

func TestHealthNeedsCurrentMembersAndFreshCopies(t *testing.T) {
	restarted, stale := twoRegions(), twoRegions()
	restarted.Status["b"].Boot++
	stale.Copy("g", 0).Age = 2 * freshAge
	if why := harm.Healed(twoRegions().Survey, freshAge); why != nil {
		t.Errorf("a healthy cluster: %s", why)
	}
	if harm.Healed(restarted.Survey, freshAge) == nil || harm.Healed(stale.Survey, freshAge) == nil {
		t.Error("a restarted member or a stale copy passed for healthy")
	}
}

func TestOutOfRole(t *testing.T) {
	old, handedOver := configOf(1, "a", "b", "c"), configOf(2, "b", "a", "c")
	if !outOfRole(old, handedOver, names{"a"}) || outOfRole(old, handedOver, names{"c"}) || outOfRole(old, shard.Config{}, names{"a"}) {
		t.Fatal("only a newer config without the victim in its role counts")
	}
}

func TestLongGapFailsAndMissingRepairIsCounted(t *testing.T) {
	r := Report{Rounds: []Round{{ShardsHit: 1, During: bench.Figures{WriteGap: longestGap + 1}}}}
	r.conclude(bench.Wrong{}, nil)
	if r.Passed || r.Times["three_members"].Never != 1 {
		t.Fatalf("passed %v, times %+v", r.Passed, r.Times)
	}
}

func TestUnfitClustersAreRefused(t *testing.T) {
	f, _ := Lookup("lose-region")
	for _, shape := range []devcluster.Options{{}, {Regions: 3, Controls: 1}, {Regions: 3, Nodes: 3}} {
		if _, err := f.Fit(shape); err == nil {
			t.Errorf("%+v was accepted", shape)
		}
	}
	if shape, err := f.Fit(devcluster.Options{Regions: 3}); err != nil || shape.Controls != regionControls {
		t.Errorf("got %+v, %v", shape, err)
	}
}
