package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func (m *model) split() {
	_ = m.edit(func(l *Layout) error { l.Split(); return nil })
	m.settle()
}

func (m *model) requireThreeDisks(want bool) {
	m.t.Helper()
	for id := range shard.ID(m.layout.Shards()) {
		if m.layout.NeedsThreeDisks(id) != want {
			m.t.Fatalf("shard %d should need three disks: %t, in %+v", id, want, m.layout)
		}
	}
}

// enoughRounds lets any copy in a small history end, unless it is slow.
const enoughRounds = 60

func TestAFourthHostThatIsGivenUpCountsUntilItIsRemoved(t *testing.T) {
	h := newHistory(t, 1, Spec{Shards: 4}, hostsIn("r0", "a", "b", "c"))
	h.admit(nodeIn("r0", "d"))
	h.pass(enoughRounds)
	h.dead["b"] = true
	if h.pass(enoughRounds); h.layout.States["b"] != Dead || h.layout.GroupOf("b") == NoGroup {
		t.Errorf("b should be given up, and stay until it is replaced: %+v", h.layout)
	}
	h.requireThreeDisks(true)
	h.giveUp(Removing, "b")
	h.requireThreeDisks(false)
}

func TestThreeHostsWithAReplacementAreStillThree(t *testing.T) {
	for _, silence := range []time.Duration{time.Minute, time.Hour} {
		h := newHistory(t, 1, Spec{Shards: 4}, hostsIn("r0", "a", "b", "c"))
		h.dead["c"], h.slow["d"], h.silence = true, true, silence
		h.admit(nodeIn("r0", "d"))
		if h.pass(enoughRounds); h.layout.PaceOf(0, "d") != 0 || h.layout.HasCopy(0, "d") {
			t.Errorf("d should copy at full speed, and not count yet: %+v", h.layout)
		}
		clear(h.slow)
		h.pass(enoughRounds)
		h.requireThreeDisks(false)
		if replaced := h.layout.GroupOf("c") == NoGroup; replaced != (silence > DefaultReplaceAfter) {
			t.Errorf("after %v, c is replaced: %t", silence, replaced)
		}
		h.heal()
		h.requireThreeDisks(true)
	}
}

func TestARemovalLeavesThreeHostsBesideAnEmptyOne(t *testing.T) {
	h := newHistory(t, 1, Spec{Shards: 2, Followers: 1}, hostsIn("r0", "a", "b", "c", "d"))
	h.dead["c"], h.dead["d"], h.slow["e"] = true, true, true
	h.admit(nodeIn("r0", "e"))
	h.pass(enoughRounds)
	h.requireThreeDisks(true)
	h.giveUp(Removing, "d")
	h.pass(enoughRounds)
	h.requireThreeDisks(false)
}

func TestAnOutageMakesNoEmptyFarNodeCount(t *testing.T) {
	h := newHistory(t, 1, Spec{Shards: 2, Followers: 1}, hostsIn("r0", "a", "b", "c", "d"))
	h.slow["x"] = true
	h.admit(nodeIn("r1", "x"))
	h.pass(2)
	h.dead, h.silence = map[shard.NodeID]bool{"a": true, "b": true, "c": true, "d": true}, time.Minute
	h.pass(2)
	clear(h.dead)
	h.restAndRequire(false)
	h.heal()
	h.restAndRequire(true)
}

func TestUnitedGroupsNeedThreeDisksOnlyOnceTheyHaveCopied(t *testing.T) {
	fleet := planFleet(6, 1, 1)
	h := newHistory(t, 1, Spec{Shards: 4}, fleet)
	for _, n := range fleet {
		h.slow[n.ID] = true
	}
	h.dead[h.members[0][2]], h.dead[h.members[1][2]] = true, true
	if h.pass(enoughRounds); len(h.shares()) != 1 {
		t.Fatalf("the groups are %+v", h.layout.Groups)
	}
	h.requireThreeDisks(false)
	clear(h.slow)
	h.pass(enoughRounds)
	h.requireThreeDisks(true)
}

func TestAUnitedShardNeedsTheFarNodeOnlyOnceThatHasCopiedIt(t *testing.T) {
	h := newHistory(t, 1, Spec{Shards: 6}, hostsIn("r0", "a", "b", "c"))
	h.admit(append(hostsIn("r0", "g", "h"), nodeIn("r1", "x"))...)
	h.heal()
	near := h.layout.ShardsOf("a")[0]
	h.dead["g"], h.slow["x"] = true, true
	h.giveUp(Removing, "g")
	if h.pass(enoughRounds); len(h.shares()) != 1 || h.layout.NeedsTwoRegions(near) {
		t.Fatalf("shard %d should be in one group with x, and do without it: %+v", near, h.layout)
	}
	h.heal()
	h.restAndRequire(true)
}

func TestFourHostsAreSplitIntoThreesOnlyOnAnOrder(t *testing.T) {
	fleet := planFleet(6, 1, 1)
	m := newModel(t, Spec{Shards: 6}, fleet[:4])
	m.admit(fleet...)
	if m.settle(); len(m.shares()) != 1 {
		t.Errorf("the groups are %+v", m.layout.Groups)
	}
	m.requireThreeDisks(true)
	if m.split(); !slices.Equal(m.shares(), []int{3, 3}) || m.layout.Splitting {
		t.Errorf("after the order, the layout is %+v", m.layout)
	}
	m.requireThreeDisks(false)
}

func TestNodesThatFillASecondGroupOfThreeFormIt(t *testing.T) {
	bug, fleet := knownbug.Always(t, "six-nodes-form-no-second-group", "six nodes are one group"), planFleet(8, 1, 1)
	m := newModel(t, Spec{Shards: 6}, fleet[:4])
	m.admit(fleet[:6]...)
	if m.settle(); len(m.shares()) == 1 {
		bug.Error("six nodes are one group")
	}
	m.admit(fleet...)
	if m.settle(); len(m.shares()) != 2 {
		t.Errorf("eight nodes have the groups %+v", m.layout.Groups)
	}
}

func TestNoLaggardIsDrainedThatIsAFourthHost(t *testing.T) {
	m := newModel(t, Spec{Shards: 4, Followers: 1}, planFleet(8, 1, 1))
	m.laggard, m.quiet = m.layout.Groups[1].Nodes[0], time.Hour
	_ = m.edit(func(l *Layout) error { l.Homes[0].Move = Move{Stage: Copying, Other: 1}; return nil })
	if m.rest(); len(m.layout.States) > 0 {
		t.Errorf("the states are %v", m.layout.States)
	}
}

// Half way through the change, the three machines have four names.
func TestThreeHostsAreThreeAgainOnceOneIsRenamed(t *testing.T) {
	fleet := planFleet(6, 1, 2)
	m := newModel(t, Spec{Shards: 2, Followers: 3}, fleet)
	for i, three := range []bool{true, false} {
		fleet[i].Host = "renamed"
		m.admit(fleet...)
		m.settle()
		m.requireThreeDisks(three)
	}
}

func TestARenamedHostEndsNoNeedThatIsHeld(t *testing.T) {
	fleet := planFleet(3, 1, 1)
	m := newModel(t, Spec{Shards: 1}, fleet)
	m.layout.Homes[0].Held.Disks, fleet[0].Host = Still, "renamed"
	m.admit(fleet...)
	m.settle()
	m.requireThreeDisks(true)
}
