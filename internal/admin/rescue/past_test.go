package rescue

import (
	"errors"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// remember gives every copy the memory of the stored config, in which it was complete.
func (s scene) remember() {
	seats := shard.Seats{Proven: 5}.With(shard.Config{Epoch: 5, Members: running("a", "b", "c")})
	for _, status := range s {
		status.Copies[0].Past, status.Store.Boots = &wire.Past{Seats: seats}, []shard.BootID{7, 8}
	}
}

func (s scene) past(node shard.NodeID) *wire.Past { return s[node].Copies[0].Past }

// prove gives restarted members the notes that show that their disks have not gone back.
func (s scene) prove(nodes ...shard.NodeID) {
	for _, node := range nodes {
		s.past(node).Unbroken = 7
	}
}

// afterRestart returns a scene in which these nodes have restarted with their disks.
func afterRestart(nodes ...shard.NodeID) scene {
	s := newScene()
	s.restart(at(9, 5), nodes...)
	s.remember()
	return s
}

func TestWhatACopyCannotShowDoesNotCount(t *testing.T) {
	// In epoch 6, b ran from another folder.
	moved := func(s scene) {
		s.past("c").Seats = s.past("c").Seats.With(shard.Config{Epoch: 6, Members: append(running("a", "c"), shard.Member{Node: "b", Boot: 99})})
		s["a"].Store.Intact = false
	}
	for name, c := range map[string]struct {
		change func(scene)
		want   error
	}{
		"one lost disk":                           {func(s scene) { s["a"].Store.Intact = false }, nil},
		"only empty copies":                       {func(s scene) { s.restart(shard.Point{}, "a", "b", "c", "d", "e") }, errMayLose},
		"an old copy among those that were freed": {func(s scene) { s.restart(shard.Point{}, "a", "b", "c", "d") }, errMayLose},
		"a folder that its node has left":         {moved, errMayLose},
		"a folder that has caught up since":       {func(s scene) { moved(s); s.past("b").Seats.Proven = 7 }, nil},
		"a joiner that no layout has": {func(s scene) {
			s.silence("a")
			s.past("d").Intent = shard.Intent{Epoch: 5, Nodes: []shard.NodeID{"a", "x"}}
		}, errMayLose},
		"a member that no layout has": {func(s scene) {
			s.silence("a")
			s.past("d").Seats = s.past("d").Seats.With(shard.Config{Epoch: 6, Members: running("a", "x")})
		}, errMayLose},
		"copies that were refilled from an old one": {func(s scene) {
			s.past("a").Seats.Refilled, s.past("b").Seats.Refilled = true, true
		}, errMayLose},
		"a joiner that answers without a copy": {func(s scene) {
			s.silence("a")
			s.past("d").Intent = shard.Intent{Epoch: 5, Nodes: []shard.NodeID{"a", "x"}}
			s["x"] = &wire.NodeStatus{Node: "x", Store: s["d"].Store}
		}, errMayLose},
		"a joiner of long ago": {func(s scene) {
			s["a"].Store.Intact = false
			s.past("d").Intent = shard.Intent{Epoch: 3, Nodes: []shard.NodeID{"a", "x"}}
		}, nil},
	} {
		s := afterRestart("a", "b", "c", "d", "e")
		c.change(s)
		if _, err := s.evidence().derive(true); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// The sync set was a and b, and b is silent. Nothing else shows whether a's disk has gone back.
func TestALoneRestartedMemberNeedsAnAcceptedLoss(t *testing.T) {
	for name, c := range map[string]struct {
		change func(scene)
		want   error
	}{
		"it has restarted":                  {func(s scene) { s.silence("b") }, errMayLose},
		"it has run on":                     {func(s scene) { s.silence("b"); s["a"].Boot = 7 }, nil},
		"b has been emptied":                {func(s scene) { s["b"].Store.Intact = false }, nil},
		"a later config followed":           {func(s scene) { s.silence("b"); s["d"].Copies[0].Last = at(12, 7) }, errMayLose}, // It may have listed b too.
		"c is silent":                       {func(s scene) { s.silence("c") }, errMayLose},                                    // It may have rejoined.
		"c is silent, and a has its note":   {func(s scene) { s.silence("c"); s.prove("a") }, errMayLose},
		"c is silent, and both have theirs": {func(s scene) { s.silence("c"); s.prove("a", "b") }, nil},
	} {
		s := afterRestart("a", "b", "c", "d", "e")
		s.past("a").Seats = s.past("a").Seats.With(shard.Config{Epoch: 6, Members: running("a", "b")})
		c.change(s)
		if _, err := s.evidence().derive(true); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestDeadFollowersDoNotMatterWhileAMemberHasRun(t *testing.T) {
	for name, c := range map[string]struct {
		change func(scene)
		want   error
	}{
		"nobody proposed them":               {func(scene) {}, nil},
		"a member may have forgotten them":   {func(s scene) { s.past("a").Unbroken = 0 }, errMayLose},
		"one was proposed":                   {func(s scene) { s.past("a").Intent = shard.Intent{Epoch: 5, Nodes: []shard.NodeID{"a", "d"}} }, errMayLose},
		"a later config was left":            {func(s scene) { s.past("a").Intent = shard.Intent{Epoch: 6} }, errMayLose},
		"they are half of the nodes":         {func(s scene) { s.silence("f") }, errMayLose},
		"a member lost its disk":             {func(s scene) { s["a"].Store.Intact = false }, errMayLose},
		"a member keeps no memory":           {func(s scene) { s["a"].Copies[0].Past = nil }, errMayLose},
		"an operator may have promoted them": {func(s scene) { s["c"].Boot = 8 }, errMayLose},
	} {
		s := afterRestart("a", "b")
		s.prove("a", "b")
		s.silence("d", "e")
		s["f"] = afterRestart()["d"]
		s["f"].Node = "f"
		c.change(s)
		e := s.evidence()
		if s["f"] != nil {
			e.Layout.Groups[0].Nodes = append(e.Layout.Groups[0].Nodes, "f")
		}
		if _, err := e.derive(false); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// The shard has nine nodes, of which four may witness a swap unless some were excused. Only c has run on.
func TestARebuildCountsAmongTheWitnessesThatAMemberHasRead(t *testing.T) {
	for name, c := range map[string]struct {
		witnesses, silent string
		rebooted          bool // a has no proof that its disk has not gone back.
		want              error
	}{
		"four dead nodes were excused":                {witnesses: "a b c d e", silent: "f g h i"},
		"four dead nodes, and nobody knows the list":  {silent: "f g h i", want: errMayLose},
		"two of nine are silent":                      {witnesses: "a b c d e f g h i", silent: "d e"},
		"two of five are silent":                      {witnesses: "a b c d e", silent: "d e", want: errMayLose},
		"two of six are silent":                       {witnesses: "a b c d e f", silent: "d e"},
		"two of six are silent, and one was rebooted": {witnesses: "a b c d e f", silent: "d e", rebooted: true, want: errMayLose},
		"two of six are silent, and one has left":     {witnesses: "a b c d e x", silent: "d e", want: errMayLose},
	} {
		s := afterRestart("a", "b")
		s.prove("b")
		if !c.rebooted {
			s.prove("a")
		}
		more := nodesIn("f g h i")
		for _, node := range more {
			s[node] = afterRestart()["d"]
			s[node].Node = node
		}
		s.past("c").Witnesses = nodesIn(c.witnesses)
		s.silence(nodesIn(c.silent)...)
		answers := s.evidence().Survey
		answers.Layout.Groups[0].Nodes = append(answers.Layout.Groups[0].Nodes, more...)
		if _, err := collect(answers, 0, testFloor, control.Origin{}).derive(false); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func nodesIn(list string) (nodes []shard.NodeID) {
	for name := range strings.FieldsSeq(list) {
		nodes = append(nodes, shard.NodeID(name))
	}
	return nodes
}

func TestDeadFollowersDoNotMatterAfterEveryMemberRestarts(t *testing.T) {
	bug := knownbug.Limit(t, "k29-dead-followers", "a write could be on d e alone")
	s := afterRestart("a", "b", "c")
	s.silence("d", "e")
	if _, err := s.evidence().derive(true); err != nil {
		bug.Error(err)
	}
}

// While the others were down, a went on with a new node, and has since lost its disk. b had witnessed
// the swap that made it a witness, and nobody else has its layout.
func TestAHolderThatOnlyAnIntentNamesIsWaitedFor(t *testing.T) {
	for layout, want := range map[shard.LayoutVersion]error{4: errMayLose, 2: nil} { // It has left since the second.
		s := afterRestart("a", "b", "c", "d", "e")
		s.restart(shard.Point{}, "a")
		s["a"].Store.Intact = false
		s.past("b").Intent = shard.Intent{Epoch: 4, Roster: shard.Roster{Layout: layout, Nodes: []shard.NodeID{"x", "a", "b", "c"}}}
		if _, err := s.evidence().derive(false); !errors.Is(err, want) {
			t.Errorf("named in layout %d: got %v, want %v", layout, err, want)
		}
	}
}

// No roster names the new node either if an accepted loss promoted it.
func TestAMemberThatNobodyHasHeardOfIsAskedAbout(t *testing.T) {
	s := afterRestart("a", "b", "c", "d", "e")
	s.restart(shard.Point{}, "a")
	s["a"].Store.Intact = false
	e := s.evidence()
	if err := e.unlisted(); !errors.Is(err, errMayLose) || !strings.Contains(err.Error(), "but a b c d e, add --no-other-nodes") {
		t.Errorf("got %v", err)
	}
	if config := e.abandon(0); config.Generation == 0 {
		t.Errorf("that node may have used the generation after %+v", config)
	}
	e.allKnown = true
	if err := errors.Join(e.unlisted(), afterRestart("a", "b", "d", "e").evidence().unlisted()); err != nil {
		t.Errorf("with the operator's word, or a member that ran on: %v", err)
	}
}

// A node answers while it opens its folder, but shows no copy yet.
func TestAMemberThatIsStillStartingHasNotBeenHeard(t *testing.T) {
	s := afterRestart("a", "b", "c", "d", "e")
	s["a"] = &wire.NodeStatus{Node: "a"}
	if config, err := s.evidence().derive(true); !errors.Is(err, errMayLose) {
		t.Errorf("got %+v, %v", config, err)
	}
}

func TestTwoRestartedMembersDoNotVouchForEachOther(t *testing.T) {
	for silent, want := range map[shard.NodeID]string{"a": "only a could show that their disks", "e": "only e could show that they"} {
		s := afterRestart("a", "b", "c", "d", "e")
		s.silence(silent)
		if _, err := s.evidence().derive(true); !errors.Is(err, errMayLose) || !strings.Contains(err.Error(), want) {
			t.Errorf("without %s: got %v, want %v", silent, err, want)
		}
	}
}

// d and e have joined during the rebuild, with empty folders, and a has lost its disk.
func TestALatecomerCountsOnlyIfItMayHaveBeenAMember(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wire.Past)
		want   error
	}{
		"nobody has heard of them": {func(*wire.Past) {}, nil},
		"one had a seat":           {func(p *wire.Past) { p.Seats = shard.Seats{}.With(shard.Config{Epoch: 2, Members: running("a", "d")}) }, errMayLose},
		"one was proposed":         {func(p *wire.Past) { p.Intent = shard.Intent{Epoch: 5, Nodes: []shard.NodeID{"a", "d"}} }, errMayLose},
		"one was a witness":        {func(p *wire.Past) { p.Intent.Roster = shard.Roster{Layout: 4, Nodes: []shard.NodeID{"d"}} }, errMayLose},
	} {
		s := newScene()
		s.restart(at(9, 5), "b", "c")
		s.restart(shard.Point{}, "a", "d", "e")
		s.remember()
		s["a"].Store.Intact, s["d"].Store.Intact, s["e"].Store.Intact = false, false, false
		c.change(s.past("b"))
		answers := s.evidence().Survey
		began := *answers.Layout
		began.Groups = []placement.Group{{Nodes: []shard.NodeID{"a", "b", "c"}}}
		if _, err := collect(answers, 0, testFloor, control.Origin{Layout: &began}).derive(false); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// d and e joined the stopped shard before the store was lost, so the layout has them. a has lost its disk.
func TestNodesThatJoinedAStoppedShardHaveLostNoDisk(t *testing.T) {
	bug := knownbug.Limit(t, "joiners-of-a-stopped-shard", "a write could be on .* alone")
	s := newScene()
	s.restart(at(9, 5), "b", "c")
	s.restart(shard.Point{}, "a", "d", "e")
	s.remember()
	s["a"].Store.Intact, s["d"].Store.Intact, s["e"].Store.Intact = false, false, false
	answers := s.evidence().Survey
	if _, err := collect(answers, 0, testFloor, control.Origin{Layout: answers.Layout}).derive(false); err != nil {
		bug.Error(err)
	}
}

// The shard moved from x and y under an earlier release, which saved no seats. Only d remembers a config.
func TestMembersThatFreedAShardAreNotBlind(t *testing.T) {
	for name, c := range map[string]struct {
		change func(scene, *wire.StoreStatus)
		want   error
	}{
		"they have their folders":           {func(scene, *wire.StoreStatus) {}, nil},
		"they have new ones":                {func(_ scene, s *wire.StoreStatus) { s.Boots = []shard.BootID{8} }, errMayLose},
		"they have yet to offer a layout":   {func(_ scene, s *wire.StoreStatus) { s.Floor = 0 }, errMayLose},
		"nothing shows that they were left": {func(s scene, _ *wire.StoreStatus) { s.restart(at(2, 1), "a", "b", "c", "e") }, errMayLose},
	} {
		s := newScene()
		s.restart(at(9, 5), "a", "b", "c", "e")
		s.restart(at(2, 1), "d")
		s["d"].Copies[0].Past = &wire.Past{Seats: shard.Seats{Proven: 1}.With(shard.Config{Epoch: 1, Members: running("x", "y")})}
		store := wire.StoreStatus{Floor: testFloor, Intact: true, Boots: []shard.BootID{7, 8}}
		c.change(s, &store)
		for _, freed := range []shard.NodeID{"x", "y"} {
			s[freed] = &wire.NodeStatus{Node: freed, Store: store}
		}
		if _, err := s.evidence().derive(true); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// e was about to join a, and both have lost their disks. The planner has since added e as a new node.
func TestAFormerJoinerIsNoNewcomer(t *testing.T) {
	for joiner, want := range map[shard.NodeID]error{"d": nil, "e": errMayLose} {
		s := afterRestart("a", "b", "c", "d", "e")
		s["a"].Store.Intact, s["e"].Copies[0].Last = false, shard.Point{}
		s.past("b").Intent = shard.Intent{Epoch: 5, Nodes: []shard.NodeID{"a", joiner}}
		e := s.evidence()
		e.Layout.Newcomers = map[shard.NodeID]bool{"e": true}
		if _, err := e.derive(true); !errors.Is(err, want) {
			t.Errorf("the intent names %s: got %v, want %v", joiner, err, want)
		}
	}
}

func TestALossSkipsTheGenerationsThatNobodyShows(t *testing.T) {
	after := func(s scene, rebuilds shard.Epoch, elsewhere shard.Generation) shard.Generation {
		e := s.evidence()
		e.floor *= rebuilds
		return e.abandon(elsewhere).Generation.AfterLoss()
	}
	emptied := newScene()
	emptied.silence("e")
	emptied.restart(shard.Point{}, "a", "b", "c", "d")
	first := after(emptied, 1, 0)
	if restored := shard.Generation(0).AfterRenewal(); first <= restored {
		t.Errorf("generation %d follows a restore that nobody shows", first)
	}
	if second := after(emptied, 2, 0); second <= first {
		t.Errorf("generation %d follows %d, which nobody shows", second, first)
	}
	for _, shown := range []shard.Generation{80, 480} {
		if got := after(emptied, 100, shown); got <= shown || got > shard.MaxGeneration {
			t.Errorf("generation %d follows a restore to %d, which other shards show", got, shown)
		}
	}
	refilled := afterRestart("a", "b", "c", "d", "e")
	refilled["a"].Store.Intact, refilled.past("b").Seats.Refilled = false, true
	if got := after(refilled, 1, 0); got != first {
		t.Errorf("generation %d follows what two copies only got from the others", got)
	}
	if got := after(newScene(), 1, 80); got != 1 {
		t.Errorf("every copy shows generation 0, and %d follows", got)
	}
}

func TestARebuildTakesTheNewestLayoutOfItsOwnCluster(t *testing.T) {
	a, b, copyOfB := placement.Node{ID: "a", Addr: "a"}, placement.Node{ID: "b", Addr: "b"}, placement.Node{ID: "b", Addr: "elsewhere"}
	layout := func(v shard.LayoutVersion) *placement.Layout {
		return &placement.Layout{Version: v, Nodes: []placement.Node{a, b}}
	}
	for name, c := range map[string]struct {
		stored *placement.Layout
		second placement.Node
		want   shard.LayoutVersion
	}{
		"an empty store":               {nil, b, 9},
		"a store that went back":       {layout(3), b, 9},
		"a store that has seen more":   {layout(12), b, 12},
		"a node of a copy, that marks": {layout(3), copyOfB, 5},
	} {
		got, newest, err := chooseLayout(c.stored, []control.Stray{{Node: a}, {Node: c.second}}, []*placement.Layout{layout(5), layout(9)})
		if err != nil || got.Version != c.want || newest != max(9, c.want) || got.Elsewhere(b) {
			t.Errorf("%s: got %+v above %d, and %v", name, got, newest, err)
		}
	}
}

func TestAnUnfinishedRebuildDoesNotMakeALayoutNewer(t *testing.T) {
	moved := &placement.Layout{Version: 8}
	for name, c := range map[string]struct {
		basis shard.LayoutVersion
		wins  bool
	}{"from an older layout": {1, false}, "from the same one": {8, true}, "finished": {0, true}} {
		rebuilt := &placement.Layout{Version: 1_000_001, Orders: placement.Orders{Basis: c.basis}}
		got, newest, err := chooseLayout(nil, make([]control.Stray, 2), []*placement.Layout{rebuilt, moved})
		if err != nil || (got.Version == rebuilt.Version) != c.wins || newest != rebuilt.Version {
			t.Errorf("%s: got %+v above %d, and %v", name, got, newest, err)
		}
	}
}

func TestNewNodesDoNotStartAShardEmpty(t *testing.T) {
	s := newScene()
	s.restart(shard.Point{}, "a", "b", "c", "d", "e")
	e := s.evidence()
	e.Layout.Newcomers = map[shard.NodeID]bool{"a": true, "b": true, "c": true, "d": true, "e": true}
	if config, err := e.derive(true); !errors.Is(err, errMayLose) {
		t.Errorf("got %+v, %v", config, err)
	}
}

// The members may have been restored to before e took the seat of one of them.
func TestASmallGroupsRebuildHearsEveryFollowerUnlessEveryDiskHasAProof(t *testing.T) {
	for name, c := range map[string]struct {
		change func(scene)
		want   error
	}{
		"no proof":              {func(s scene) { s.silence("e") }, errMayLose},
		"one proof":             {func(s scene) { s.silence("e"); s.past("c").Unbroken = 7 }, errMayLose},
		"two proofs":            {func(s scene) { s.silence("e"); s.past("b").Unbroken, s.past("c").Unbroken = 7, 7 }, errMayLose}, // a and e are enough to have replaced both.
		"three proofs":          {func(s scene) { s.silence("e"); s.prove("a", "b", "c") }, nil},
		"e is still starting":   {func(s scene) { s["e"].Copies = nil }, errMayLose},
		"e has an empty folder": {func(s scene) { s["e"].Store.Intact = false }, nil},
	} {
		s := afterRestart("a", "b", "c", "d", "e")
		c.change(s)
		if _, err := s.evidence().derive(true); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// An accepted loss has promoted a node that is down, and the operator says that there was none.
func TestARebuildDoubtsAFalseWordThatThereWereNoOtherNodes(t *testing.T) {
	bug := knownbug.Limit(t, "false-word-of-no-other-nodes", "goes on without")
	s := afterRestart("a", "b", "c", "d", "e")
	s.restart(shard.Point{}, "a")
	s["a"].Store.Intact = false
	e := s.evidence()
	e.allKnown = true
	if _, err := e.derive(true); errors.Join(err, e.unlisted()) == nil {
		bug.Error("the rebuild goes on without that node's writes")
	}
}
