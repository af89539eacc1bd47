package survey

import (
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestStatusNamesTheNodesThatWouldStopARecovery(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*placement.Layout)
		want   []shard.NodeID
	}{
		"by default":  {func(*placement.Layout) {}, []shard.NodeID{"n3", "n4"}},
		"excused":     {func(l *placement.Layout) { l.Excused = map[shard.NodeID]bool{"n3": true} }, []shard.NodeID{"n4"}},
		"removed":     {func(l *placement.Layout) { l.States = map[shard.NodeID]placement.State{"n4": placement.Removing} }, []shard.NodeID{"n3"}},
		"no restores": {func(l *placement.Layout) { l.Policy.SnapshotRestores = placement.NoRestores }, nil},
	} {
		s := surveyOf(func(c copies) { delete(c, "n3"); delete(c, "n4") })
		c.change(s.Layout)
		var got []shard.NodeID
		for _, p := range s.Problems() {
			if strings.Contains(p.What, "the recovery would wait") {
				got = append(got, p.Nodes...)
				if !strings.HasPrefix(p.What, "writes go on") || !strings.Contains(p.Advice, "could then lose confirmed writes") {
					t.Errorf("%s: %+v hides that the shard serves, or the setting's risk", name, p)
				}
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestStatusNamesTheSettingWhileAShardWaits(t *testing.T) {
	s := surveyOf(func(c copies) { c["n0"].Writable, c["n0"].Problem = false, syncset.Uncorroborated })
	s.Status["n0"].Store.Trouble = wire.Unvouched
	naming := func() (count int) {
		for _, p := range s.Problems() {
			if strings.Contains(p.Advice, "--no-snapshot-restores") {
				count++
			}
		}
		return count
	}
	if naming() != 2 {
		t.Errorf("got %+v", s.Problems())
	}
	s.Layout.Policy.SnapshotRestores = placement.NoRestores
	if naming() != 0 {
		t.Errorf("with the setting, got %+v", s.Problems())
	}
}
