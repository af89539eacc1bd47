package survey

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestTheFeatureLevelNamesWhatHoldsItBack(t *testing.T) {
	s := New(new(placement.Layout))
	want := func(text string) {
		t.Helper()
		if got := s.FeatureLevel().String(); got != text {
			t.Errorf("got %q, want %q", got, text)
		}
	}
	s.Add(&wire.NodeStatus{Node: "a"})
	want("Feature level 1")
	s.Add(&wire.NodeStatus{Node: "b", Supports: shard.Level3})
	want("Feature level 1, about to rise to 3")
	s.holdouts.Holdouts = []wire.Holdout{{Node: "a", Why: wire.OlderRelease}, {Member: "c2", Why: wire.Unheard}, {Node: "d", Why: wire.OlderRelease}}
	want("Feature level 1, held back from 3:\n  nodes a, d: last started with an older release; upgrade or remove\n  control member c2: not heard from; start or remove")
	s.Status["b"].Levels = shard.Levels{Level: shard.Level3, Needs: shard.Level3} // It is ahead of the layout.
	want("Feature level 3")
}

func TestTheFeatureLevelSaysWhetherTheWayBackIsOpen(t *testing.T) {
	s := New(new(placement.Layout))
	s.Add(&wire.NodeStatus{Node: "a", Supports: shard.Level4, Levels: shard.Levels{Level: shard.Level3, Needs: shard.Level3}})
	s.Silent["b"] = "no answer"
	if got := s.FeatureLevel().String(); got != "Feature level 3, held back from 4:\n  node b: not heard from; start or remove" {
		t.Errorf("before the rise: %q", got)
	}
	s.Status["a"].Needs, s.holdouts.Holdouts = shard.Level4, []wire.Holdout{{Node: "b", Why: wire.Unsaved}}
	if got := s.FeatureLevel().Reasons(); len(got) != 2 || got[0] != "the rise has begun, so a release below level 4 is already refused" {
		t.Errorf("during the rise: %q", got)
	}
}
