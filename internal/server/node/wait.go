package node

import (
	"context"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// wait is how far a read has come with the part that takes time. It holds all that a goroutine's stack would.
type wait struct {
	req *wire.Request
	// A Redis command may have queued between its arrival and the wait, and taken a later position from its session.
	arrival, began, deadline shard.Instant

	bound    freshness.Bound
	met      bool // The copy has met the bound.
	lull     *lull
	interest *interest      // Of a Listen, once the node has taken it.
	proof    proof          // Of a ListenChanges.
	looked   shard.Position // How far a Follow has seen no change.
}

func newWait(req *wire.Request, arrival shard.Instant) wait {
	now := clock.Now()
	return wait{req: req, arrival: arrival, began: now, deadline: now.Add(maxReadWait), looked: req.After}
}

// wait is the part of Read that takes time. It returns a refusal, or a response for finish to complete.
func (r *reads) wait(ctx context.Context, req *wire.Request, arrival shard.Instant) *wire.Response {
	w := newWait(req, arrival)
	r.awaitTime(ctx, req, arrival, w.deadline)
	w.bound = r.boundOf(req, arrival)
	for {
		out, until := r.advance(&w, nil)
		if until == nil {
			return out
		}
		if waitFor(ctx, until.fired, w.deadline); ctx.Err() != nil {
			w.deadline = 0
		}
	}
}

// advance returns what wait does, or else a signal. It must then be called again once that has fired, or
// at w's deadline. A Follow reads changes only once hasRoom, if there is one, has returned true.
func (r *reads) advance(w *wait, hasRoom func(deadline shard.Instant) bool) (_ *wire.Response, until *signal) {
	req := w.req
	var refusal *wire.Refusal
	var entries []shard.Entry
	if !w.met {
		refusal, until = r.admits(w)
		if w.met = refusal == nil && until == nil; w.met {
			w.deadline = w.began.Add(maxReadWait)
		}
	}
	if w.met && req.Verb == wire.Follow {
		entries, refusal, until = r.follow(w, req.Tag, r.turnPage, hasRoom)
	}
	if w.met && req.Verb.Listens() {
		entries, refusal, until = r.listen(w, hasRoom)
	}
	if w.met && req.Verb == wire.Trace {
		entries, refusal, until = r.follow(w, nil, r.tracePage, hasRoom)
	}
	switch {
	case until != nil:
		return nil, until
	case refusal != nil:
		out := r.refuse(req, refusal)
		if out.Uncommitted = out.Code == wire.Behind && r.copyViews[req.Shard].disproves(req.After, w.began); out.Uncommitted {
			out.Reason += ", which had not committed when the read arrived"
		}
		return out, nil
	case req.Verb.IsFeed():
		age, unswept := w.proof.ageAt(w.looked), r.unswept(w)
		return &wire.Response{Call: req.Call, Verb: req.Verb, Position: w.looked, Entries: entries, Age: age, Unswept: unswept}, nil
	}
	r.meter.Read(req, w.arrival)
	return &wire.Response{Call: req.Call, Verb: req.Verb}, nil
}

// await waits until a copy meets a bound, and otherwise says how it falls short.
func (r *reads) await(ctx context.Context, id shard.ID, bound freshness.Bound, deadline shard.Instant) *wire.Refusal {
	for {
		refusal, until := r.meets(id, bound, &deadline)
		if until == nil {
			return refusal
		}
		if waitFor(ctx, until.fired, deadline); ctx.Err() != nil {
			deadline = 0
		}
	}
}

// meets returns nothing if a copy meets a bound. Otherwise it says what to wait for, or from the
// deadline on, how the copy falls short. It brings the deadline forward if the copy is not being fed.
func (r *reads) meets(id shard.ID, bound freshness.Bound, deadline *shard.Instant) (_ *wire.Refusal, until *signal) {
	view, now := &r.copyViews[id], clock.Now()
	if !view.held.Load() {
		return wire.Refuse(wire.NoCopy, "%s does not hold shard %d", r.node.ID, id), nil
	}
	if view.starved(now) && !view.youngEnough(bound, now) {
		*deadline = min(*deadline, now.Add(unfedReadWait))
	}
	if bound.After > shard.Position(view.applied.Load())+maxWaitGap {
		bound.MaxAge, bound.Sent = shard.MaxAge, wire.Sent{} // So that a copy which is being fed says Behind, not Stale.
		return r.explain(id, bound, bound.Judge(0, view.date(), now), now), nil
	}
	changed, proved := view.changed.next(), view.proved.next()
	switch verdict := view.judge(bound, now); {
	case verdict == freshness.Fresh:
		return nil, nil
	case now >= *deadline:
		return r.explain(id, bound, verdict, now), nil
	case verdict == freshness.Stale:
		r.want(id, now)
		return nil, proved
	}
	return nil, changed
}

var spareTimers = sync.Pool{New: func() any { return time.NewTimer(maxReadWait) }}

// waitFor returns when a channel is closed, at the deadline, or when ctx ends.
func waitFor(ctx context.Context, closed <-chan struct{}, deadline shard.Instant) {
	timer := spareTimers.Get().(*time.Timer)
	timer.Reset(deadline.Sub(clock.Now()))
	defer spareTimers.Put(timer)
	defer timer.Stop()
	select {
	case <-closed:
	case <-timer.C:
	case <-ctx.Done():
	}
}
