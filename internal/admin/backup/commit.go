package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (c *Cluster) write(ctx context.Context, ops ...shard.Op) error {
	_, err := c.commit(ctx, ops)
	return err
}

// commit writes ops, which share a shard, and returns their position. It waits out a failover or an overload.
// Every attempt has one id, and ends while the shard still remembers that (W2).
func (c *Cluster) commit(ctx context.Context, ops []shard.Op) (shard.Position, error) {
	_, position, err := c.Commit(ctx, ops)
	return position, err
}

// Commit is commit with the outcome. If the ops were evaluated and failed, the error is a *wire.Refusal.
func (c *Cluster) Commit(ctx context.Context, ops []shard.Op) (shard.Outcome, shard.Position, error) {
	return c.commitThen(ctx, ops, func() {})
}

func isTooLarge(err error) bool {
	if failed, ok := errors.AsType[*route.Error](err); ok {
		return failed.Code == wire.TooLarge
	}
	refusal, ok := errors.AsType[*wire.Refusal](err)
	return ok && refusal.Code == wire.TooLarge
}

// commitEach stores the ops of several keys. If the values that they replace are too much for one write, it takes several.
func (c *Cluster) commitEach(ctx context.Context, ops []shard.Op, sent func()) error {
	_, _, err := c.commitThen(ctx, ops, sent)
	if !isTooLarge(err) || ops[0].Kind == shard.OpCheck { // A restore replaces nothing, and its rows must stay with their lock.
		return err
	}
	var starts []int
	for i := 1; i < len(ops); i++ {
		if !slices.Equal(ops[i].Key, ops[i-1].Key) {
			starts = append(starts, i)
		}
	}
	if starts == nil {
		return err
	}
	half := starts[len(starts)/2]
	if err := c.commitEach(ctx, ops[:half], sent); err != nil {
		return err
	}
	return c.commitEach(ctx, ops[half:], sent)
}

// attempt calls sent once the request has its place on its way.
func (c *Cluster) attempt(ctx context.Context, req *wire.Request, sent func()) route.Result {
	ended := make(chan route.Result, 1)
	call := c.router.Submit(req, route.Plan{StartWithin: attemptLife, Timeout: attemptPatience}, route.ReceiverFunc(func(r *route.Result) { ended <- r.Clone() }))
	sent()
	return route.Await(ctx, c.router, ended, call)
}

func (c *Cluster) commitThen(ctx context.Context, ops []shard.Op, sent func()) (shard.Outcome, shard.Position, error) {
	req := wire.Request{Verb: wire.Change, Shard: ops[0].Shard(c.shards), Write: shard.Write{Ops: ops}, Restoring: true}
	rand.Read(req.Write.ID[:])
	bytes := encodedSize(&req)
	if err := c.window.enter(ctx, bytes, false); err != nil {
		return shard.Outcome{}, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, route.MaxWriteTimeout)
	defer cancel()
	for ; ; req.Write.Repeat = true {
		began := clock.Now()
		result := c.attempt(ctx, &req, sent)
		c.window.leave(bytes, clock.Now().Sub(began), result.Err == nil)
		if result.Err == nil {
			outcome := result.Response.Outcome.Unpack()
			if refusal := wire.Explain(outcome); refusal != nil {
				return shard.Outcome{}, 0, refusal
			}
			return outcome, result.Response.Position, nil
		}
		expired, code := errors.Is(result.Err.Cause, context.DeadlineExceeded), result.Err.Code
		again := expired || code == wire.Overloaded || code == wire.Unknown
		if !again || clock.Sleep(ctx, retryPause) != nil || c.window.enter(ctx, bytes, true) != nil {
			return shard.Outcome{}, 0, result.Err
		}
	}
}
