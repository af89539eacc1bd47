package route

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

// PlanWithin gives a plan that has no timeout the context's deadline. It
// returns an error if the context has already ended.
func PlanWithin(ctx context.Context, plan Plan) (Plan, *Error) {
	if err := ctx.Err(); err != nil {
		failure := refuse(wire.Unavailable, "the request was not sent: %v", err)
		failure.Cause = err
		return plan, failure
	}
	if deadline, ok := ctx.Deadline(); ok && plan.Timeout <= 0 {
		plan.Timeout = max(time.Until(deadline), 1)
	}
	return plan, nil
}

// Await receives from done, which the receivers of calls send to. If the context
// ends first, it cancels the calls, so that they themselves say how they ended.
func Await[T any](ctx context.Context, r *Router, done <-chan T, calls ...wire.CallID) T {
	select {
	case v := <-done:
		return v
	case <-ctx.Done():
		for _, id := range calls {
			r.Cancel(id, ctx.Err())
		}
		return <-done
	}
}

// waiter hands a Result to a blocked caller.
type waiter chan Result

func (w waiter) Receive(r *Result) { w <- r.Clone() }

// ErrUnkept ends a call whose answer Plan.Keeps has declined.
var ErrUnkept = refuse(wire.Overloaded, "there is no room for the answer")

// choosyWaiter is the waiter of a Plan that has Keeps.
type choosyWaiter struct {
	waiter
	keeps func(*wire.Response) bool
}

func (w choosyWaiter) Receive(r *Result) {
	if r.Err == nil && !w.keeps(&r.Response) {
		r = &Result{Shard: r.Shard, Err: ErrUnkept}
	}
	w.waiter.Receive(r)
}

// Do submits a request and waits for its end. The Result is the caller's to keep.
func (r *Router) Do(ctx context.Context, req *wire.Request, plan Plan) Result {
	plan, expired := PlanWithin(ctx, plan)
	if expired != nil {
		expired.Shard = req.Shard
		return Result{Shard: req.Shard, Err: expired}
	}
	if len(req.Queries) > 0 {
		plan.Audience = AudienceOf(ctx)
	}
	w, spare := r.waiters.Get().(waiter)
	if !spare {
		w = make(waiter, 1)
	}
	defer r.waiters.Put(w)
	var to Receiver = w
	if plan.Keeps != nil {
		to = choosyWaiter{w, plan.Keeps}
	}
	return Await(ctx, r, w, r.Submit(req, plan, to))
}
