package rescue

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestTwoHistoriesAreNotRebuiltUnasked(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wire.CopyStatus)
		want   error
	}{
		"a copy that lags":                 {func(c *wire.CopyStatus) { c.Committed = at(3, 4) }, nil},
		"two primaries of an epoch":        {func(c *wire.CopyStatus) { c.Role, c.Config.Members = wire.Primary, running("d", "e") }, errForked},
		"two entries at a position":        {func(c *wire.CopyStatus) { c.Committed.Hash++ }, errForked},
		"a later epoch that began earlier": {func(c *wire.CopyStatus) { c.Committed = at(7, 6) }, errForked},
	} {
		s := newScene()
		c.change(&s["d"].Copies[0])
		if err := s.evidence().forked(); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestADrainedNodeThatHasFreedItsCopyIsNotSilent(t *testing.T) {
	for _, conflicts := range []bool{false, true} {
		before, now := newScene(), newScene()
		for _, status := range now {
			status.Copies[0].Config.Epoch = testFloor
		}
		if now["d"].Copies = nil; conflicts {
			now["d"].Store.Conflicts = 1
		}
		after := now.evidence()
		after.Layout.States = map[shard.NodeID]placement.State{"d": placement.Drained}
		if err := doubt(before.evidence(), after, time.Second); (err != nil) != conflicts {
			t.Errorf("with conflicts %t: got %v", conflicts, err)
		}
	}
}

// The move ended after the rebuild read its layout.
func TestANodeThatAShardHasLeftIsNotSilent(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		before, now := newScene(), newScene()
		for _, status := range now {
			status.Copies[0].Config.Epoch = testFloor
		}
		if now["d"].Copies = nil; restarted {
			now["d"].Boot++
		}
		if err := doubt(before.evidence(), now.evidence(), time.Second); (err != nil) != restarted {
			t.Errorf("restarted %t: got %v", restarted, err)
		}
	}
}

func TestNoLossIsReportedOnlyOnceEveryCopyAgrees(t *testing.T) {
	for want, change := range map[string]func(before, now scene){
		"":                    func(_, _ scene) {},
		"d did not answer":    func(_, now scene) { now.silence("d") },
		"b did not answer":    func(before, _ scene) { before.remember(); before.silence("b") },
		"d has found":         func(_, now scene) { now["d"].Store.Conflicts = 1 },
		"e has found":         func(_, now scene) { now["e"].Counts.Alarms = 1 },
		"d has yet to":        func(_, now scene) { now["d"].Copies[0].Age = time.Minute },
		"e has yet to":        func(_, now scene) { now["e"].Copies[0].Config.Epoch = 5 },
		"d had committed":     func(before, _ scene) { before["d"].Copies[0].Committed = at(12, 5) },
		"members had stopped": func(before, _ scene) { before.restart(at(9, 5), "a", "b", "c") },
		"different histories": func(before, _ scene) { before["d"].Copies[0].Committed.Hash++ },
	} {
		before, now := newScene(), newScene()
		for _, status := range now {
			status.Copies[0].Config.Epoch = testFloor
		}
		change(before, now)
		err := doubt(before.evidence(), now.evidence(), time.Second)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOnlyAShardWithNoDoubtIsSaidToBeWithoutLoss(t *testing.T) {
	for _, reason := range []string{"", errInterrupted.Error(), errUncompared.Error()} {
		if said := verdict(reason, 1); strings.Contains(said, "without loss") != (reason == "") || !strings.Contains(said, reason) {
			t.Errorf("of %q it says %q", reason, said)
		}
	}
}
