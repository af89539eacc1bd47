package node

import (
	"bytes"
	"context"
	"math"
	"sync"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/freshness"
	"github.com/cascade-kv/cascade/internal/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/syncset"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A read never shows a key whose time had come when it arrived (R5). Nor may it hide one,
// since its answer is the state at a position, and a slower clock could show the key again.
// So it waits until the primary has logged the delete, and asks the primary to do that now.

// dueKeys returns the keys of an answer that were due at its read's arrival, up to a batch.
func (r *reads) dueKeys(req *wire.Request, out *wire.Response, arrival shard.Instant) (due [][]byte) {
	var then shard.WallTime
	for i := range out.Rows {
		row := &out.Rows[i]
		if row.ExpiresAt == 0 {
			continue
		}
		if then == 0 {
			now := clock.Now() // Read once, or a wait for the processor in between would date the read too early.
			then = r.node.engine.dueBy(now) - shard.WallTime(now.Sub(arrival).Milliseconds())
		}
		switch {
		case !row.Due(then) || len(due) == shard.MaxBatchKeys:
		case req.Verb == wire.Get:
			due = append(due, req.Keys[i])
		default:
			due = append(due, bytes.Clone(row.Key)) // So that the page is not kept while the read waits.
		}
	}
	return due
}

// dueBy returns the time by which reads wait for deletes. The vote is behind after a stop of the
// monotonic clock (F5), so this machine's wall clock counts too until the others have answered
// again. If it is wrong it only makes a read wait, since the primary decides.
func (e *engine) dueBy(now shard.Instant) shard.WallTime {
	voted := e.time.spanAt(now).Earliest
	if stoppedAt := e.clockChecks.stoppedAt(); stoppedAt != 0 && now.Sub(stoppedAt) < firstVoteWait {
		return max(voted, e.time.own())
	}
	return voted
}

// outlive waits a while for the deletes of keys that are due, and returns what to finish next:
// a response to fill again, or a refusal.
func (r *reads) outlive(ctx context.Context, req *wire.Request, due [][]byte, deadline shard.Instant) *wire.Response {
	now := clock.Now()
	if now >= deadline || ctx.Err() != nil {
		return r.refuseDue(req)
	}
	// If the primary does not answer, its sweep may still get there.
	until, errand := min(deadline, now.Add(syncset.Tick)), r.gates[req.Shard].errands.join(r.node, req.Shard, due)
	waitFor(ctx, errand.done, until)
	bound := freshness.Bound{MaxAge: shard.MaxAge, Arrival: now} // The read's own was met before.
	select {
	case <-errand.done:
		if bound.After = errand.position; bound.After == 0 {
			waitFor(ctx, nil, until)
		}
	default:
	}
	if r.await(ctx, req.Shard, bound, deadline) != nil {
		return r.refuseDue(req)
	}
	return &wire.Response{Call: req.Call, Verb: req.Verb}
}

func (r *reads) refuseDue(req *wire.Request) *wire.Response {
	return r.refuse(req, wire.Refuse(wire.Stale, "shard %d on %s has a key whose time has come, and not yet its delete", req.Shard, r.node.ID))
}

// errand asks a primary to look at some keys, which makes it log the deletes of those that are due (W1).
type errand struct {
	keys     map[string]bool
	done     chan struct{}
	position shard.Position // Once done: past those deletes, or zero if the primary did not answer.
}

// errands keeps one errand in flight for a shard, however many reads wait.
type errands struct {
	mu      sync.Mutex
	next    *errand
	running bool
}

// join adds keys to the next errand, as far as it has room.
func (e *errands) join(n *node, id shard.ID, keys [][]byte) *errand {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.next == nil {
		e.next = &errand{keys: map[string]bool{}, done: make(chan struct{})}
	}
	for _, key := range keys[:min(len(keys), shard.MaxBatchKeys-len(e.next.keys))] {
		e.next.keys[string(key)] = true
	}
	if !e.running {
		e.running = true
		go e.run(n, id)
	}
	return e.next
}

func (e *errands) take() (next *errand) {
	e.mu.Lock()
	defer e.mu.Unlock()
	next, e.next, e.running = e.next, nil, e.next != nil
	return next
}

func (e *errands) run(n *node, id shard.ID) {
	for next := e.take(); next != nil; next = e.take() {
		checks := make([]shard.Op, 0, len(next.keys))
		for key := range next.keys {
			// No key has this version. The last check fails the write, so that it logs nothing of its own.
			checks = append(checks, shard.Op{Kind: shard.OpCheck, Key: []byte(key), If: shard.IfVersion, Version: math.MaxInt64, Optional: true})
		}
		checks[len(checks)-1].Optional = false
		req := wire.Request{Verb: wire.Change, Shard: id, Write: shard.Write{Ops: checks, Urgent: true}}
		next.position = n.router.Do(context.Background(), &req, route.Plan{Timeout: maxReadWait}).Response.Position
		close(next.done)
	}
}
