package rescue

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// refusals says why each of these shards turns writes away, or has "". A node's status may
// miss a restore's lock that is only on its disk, as after a restart, so the lock is read.
func (r *rescuer) refusals(ctx context.Context, answers *survey.Survey, configs []shard.Config) []string {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleTime)
	defer cancel()
	reasons := make([]string, len(configs))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, c := range configs {
		if reasons[i] = answers.Refusing(c.Shard); reasons[i] != "" {
			continue
		}
		asking.Go(func() error {
			req := wire.Request{Verb: wire.Get, Shard: c.Shard, Keys: [][]byte{shard.RestoreLock(c.Shard, answers.Layout.Shards())}}
			got := r.router.Do(ctx, &req, route.Plan{Node: answers.Config(c.Shard).Primary().Node})
			if got.Err == nil && got.Response.Rows[0].Locks(got.Response.Position.Generation()) {
				reasons[i] = wire.Restoring
			}
			return nil
		})
	}
	_ = asking.Wait() // Without an answer, the status stands.
	return reasons
}
