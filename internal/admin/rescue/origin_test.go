package rescue

import (
	"errors"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// d and e have freed copies of other shards, and had yet to get this one. The planner has since stopped pacing them.
func TestNodesThatWereArrivingWhenARebuildBeganHaveLostNoDisk(t *testing.T) {
	for name, c := range map[string]struct {
		change func(scene, *placement.Layout)
		want   error
	}{
		"they were newcomers": {func(scene, *placement.Layout) {}, nil},
		"the shard was moving to them": {func(_ scene, basis *placement.Layout) {
			basis.Newcomers = nil
			basis.Groups = []placement.Group{{Nodes: []shard.NodeID{"a", "b", "c"}}, {Nodes: []shard.NodeID{"d", "e"}}}
			basis.Homes = []placement.Home{{Move: placement.Move{Stage: placement.Copying, Other: 1}}}
		}, nil},
		"they had arrived":      {func(_ scene, basis *placement.Layout) { basis.Newcomers = nil }, errMayLose},
		"they lost their disks": {func(s scene, _ *placement.Layout) { s["d"].Store.Intact, s["e"].Store.Intact = false, false }, errMayLose},
		"they were proposed": {func(s scene, _ *placement.Layout) {
			s.past("b").Intent = shard.Intent{Epoch: 5, Nodes: []shard.NodeID{"d", "e"}}
		}, errMayLose},
		"they had seats from other folders": {func(s scene, _ *placement.Layout) {
			s.past("d").Seats.Proven, s.past("e").Seats.Proven = 0, 0
			s.past("b").Seats = shard.Seats{Proven: 5}.With(shard.Config{Epoch: 2, Members: []shard.Member{{Node: "d", Boot: 99}, {Node: "e", Boot: 99}}})
		}, errMayLose},
	} {
		s := afterRestart("a", "b", "c", "d", "e")
		s["d"].Copies[0].Last, s["e"].Copies[0].Last = shard.Point{}, shard.Point{}
		basis := *s.evidence().Layout
		basis.Newcomers = map[shard.NodeID]bool{"d": true, "e": true}
		c.change(s, &basis)
		if _, err := collect(s.evidence().Survey, 0, testFloor, control.Origin{Layout: &basis}).derive(false); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestNewCopiesCountOnNodesThatHaveFreedOnlyOtherShards(t *testing.T) {
	var none shard.IDSet
	for freed, want := range map[shard.IDSet]error{none.With(1, 70): nil, none.With(0, 1): errMayLose, none: errMayLose} {
		s := afterRestart("a", "b", "c", "d", "e")
		s["d"].Copies[0].Last, s.past("e").Seats.Refilled = shard.Point{}, true
		s["d"].Store.Freed, s["e"].Store.Freed = freed, freed
		if _, err := s.evidence().derive(false); !errors.Is(err, want) {
			t.Errorf("having freed %q: got %v, want %v", freed, err, want)
		}
	}
}

// d and e have their own disks, and have just been given the shard. No layout shows them arriving any more.
func TestNodesWithNewCopiesHaveLostNoDisk(t *testing.T) {
	bug := knownbug.Limit(t, "new-copies-count-as-lost-disks", "a write could be on d e alone")
	for name, change := range map[string]func(scene, shard.NodeID){
		"still empty":                     func(s scene, node shard.NodeID) { s[node].Copies[0].Last = shard.Point{} },
		"filled after an earlier rebuild": func(s scene, node shard.NodeID) { s.past(node).Seats.Refilled = true },
		"once a member from another folder": func(s scene, node shard.NodeID) {
			s.past(node).Seats = shard.Seats{}.With(shard.Config{Epoch: 2, Members: []shard.Member{{Node: node, Boot: 99}}})
		},
	} {
		s := afterRestart("a", "b", "c", "d", "e")
		change(s, "d")
		change(s, "e")
		if _, err := s.evidence().derive(false); err != nil {
			bug.Errorf("%s: %v", name, err)
		}
	}
}
