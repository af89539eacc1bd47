package control

import (
	"errors"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
)

// Such a planner makes no call of its own that could fail.
func TestAnIdlePlannerFollowsTheStoreThroughARebuild(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	layout := watch(t, c)(3)
	time.Sleep(restingRound)
	rebuilt, err := layout.Edit(func(l *placement.Layout) error { l.Policy = placement.Policy{}; return nil })
	must(t, err)
	found, err := c.StoreState(t.Context())
	must(t, err)
	must(t, c.Reset(t.Context(), found, *rebuilt, 0, 100))
	c.Bind(layout.Cluster, 100)
	eventually(t, func() error {
		now, err := c.Layout(t.Context())
		if err == nil && now.Version == rebuilt.Version {
			return errors.New("the planner has not filled in the policy")
		}
		return err
	})
}
