package survey

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Await surveys a cluster under its newest layout until done reports true. The
// pauses grow with the cluster, since every node is asked.
func Await(ctx context.Context, router *route.Router, newest func(context.Context) (*placement.Layout, error), done func(Progress) bool) error {
	for {
		if layout, err := newest(ctx); err == nil { // The planner goes on once its store is back.
			router.SetLayout(layout)
			if progress := All(ctx, router).Progress(); ctx.Err() == nil && done(progress) {
				return nil
			}
		}
		if err := clock.Sleep(ctx, max(leastPause, time.Duration(len(router.Layout().Nodes))*pausePerNode)); err != nil {
			return err
		}
	}
}
