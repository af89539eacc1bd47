package rescue

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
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
