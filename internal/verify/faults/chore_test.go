package faults

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOnlyWhatCannotBeCopiedInAMinuteGetsLonger(t *testing.T) {
	for work, want := range map[chore]time.Duration{
		nothingToCopy:  time.Minute,
		{240 << 20, 4}: time.Minute,
		{400 << 20, 0}: 110 * time.Second,
		{400 << 20, 4}: 130 * time.Second,
	} {
		if got := work.limit(4 << 20); got != want {
			t.Errorf("%+v may take %v, want %v", work, got, want)
		}
	}
}

func TestAChoreCountsWhatIsCopiedInTurn(t *testing.T) {
	sizes := shardSizes{1000, 1, 100, 10}
	layout := &placement.Layout{
		Groups: []placement.Group{{Nodes: []shard.NodeID{"a", "b", "c"}}, {Nodes: []shard.NodeID{"d", "e", "f"}}},
		Homes:  []placement.Home{{Group: 0}, {Group: 0}, {Group: 1}, {Group: 1}},
	}
	for name, c := range map[string]struct{ got, want chore }{
		"join":  {sizes.toJoin(layout), chore{1001, 0}},
		"split": {sizes.toSplit(), chore{1100, 2}},
		"merge": {sizes.toMerge(layout), chore{110 + 1111, 2}},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, c.got, c.want)
		}
	}
}
