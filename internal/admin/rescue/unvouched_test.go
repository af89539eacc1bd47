package rescue

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAWaitFromBeforeARebuildAsksForNoLoss(t *testing.T) {
	answers := survey.New(&placement.Layout{})
	answers.Status["a"] = &wire.NodeStatus{Store: wire.StoreStatus{Trouble: control.ErrUnvouched.Error()}}
	for restart, want := range map[control.Restart]bool{"waived": false, "a restart": true} {
		if got := (&rescuer{restart: restart}).unvouched(answers); got != want {
			t.Errorf("after %q, a swap waits: %t", restart, got)
		}
	}
}

func TestAWaitForVouchesAsksForALossOnlyIfANodeIsGone(t *testing.T) {
	whole, emptied := &wire.NodeStatus{Store: wire.StoreStatus{Intact: true}}, &wire.NodeStatus{}
	for name, c := range map[string]struct {
		other *wire.NodeStatus
		first string
		loss  bool
	}{
		"all answer":      {whole, "every node answers", false},
		"one is silent":   {nil, "start b, or `cascade remove`", true},
		"one has no disk": {emptied, "start b with", true},
	} {
		answers := survey.New(&placement.Layout{Nodes: []placement.Node{{ID: "a"}, {ID: "b"}}})
		answers.Status["a"], answers.Status["b"] = whole, c.other
		before, _, loss := strings.Cut(adviseOnVouches(answers).Error(), "--accept-loss")
		if loss != c.loss || !strings.Contains(before, c.first) {
			t.Errorf("%s: %v", name, adviseOnVouches(answers))
		}
	}
}

func TestTheWaitsOfAnEarlierReleaseAreRecognised(t *testing.T) {
	const advice = "; if the others are gone for good, give `cascade recover` --members-stopped --accept-loss"
	if !syncset.Strands("its sync set cannot change until most of the members or half of the shard's nodes answer"+advice) || syncset.Strands(syncset.Unsaved) {
		t.Error("only a member whose witnesses are silent is stranded, whatever it advises")
	}
}
