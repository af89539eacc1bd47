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
