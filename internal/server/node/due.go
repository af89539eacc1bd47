package node

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/net/route"
	commands "github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A read never shows a key whose time had come when it arrived (R5). Nor may it hide one,
// since its answer is the state at a position, and a slower clock could show the key again.
// So it waits until the primary has logged the delete, and asks the primary to do that now.

// expiring is what keeps an answer from being sent.
type expiring struct {
	keys [][]byte // Those that were due at the read's arrival, up to a batch.
	// unchecked is that arrival, if some key was due by then should the node's clock have stopped.
	unchecked shard.Instant
	// tie is set if only the later of two clocks that disagree shows some key to be due (W3).
	tie walltime.Tie
}

func (e expiring) holdsUp() bool { return e.keys != nil || e.unchecked != 0 || e.tie.Tied() }

func (r *reads) expiring(req *wire.Request, out *wire.Response, arrival shard.Instant) (due expiring) {
	var then readTime
	rows := out.Rows
	if len(out.Reached) > 0 {
		rows = slices.Concat(rows, out.Reached)
	}
	for i := range rows {
		row := &rows[i]
		if row.ExpiresAt == 0 {
			continue
		}
		if then.Earliest == 0 {
			then = r.node.engine.timeOfRead(req.Sent, arrival)
		}
		switch {
		case !row.Due(then.Latest) || len(due.keys) == shard.MaxBatchKeys:
		case !row.Due(then.Earliest) && row.Due(then.disputedUntil):
			return expiring{tie: then.tie}
		case !row.Due(then.Earliest):
			due.unchecked = arrival
		case req.Verb == wire.Get && i < len(req.Keys):
			due.keys = append(due.keys, req.Keys[i])
		default:
			due.keys = append(due.keys, bytes.Clone(row.Key)) // So that the page is not kept while the read waits.
		}
	}
	return due
}

// readTime is the time of day at a read's arrival.
type readTime struct {
	walltime.Span
	tie           walltime.Tie
	disputedUntil shard.WallTime // By that tie. It is not past Latest.
}

// timeOfRead returns the time of day at a read's arrival. A stop of the clock that has yet to be
// found would make it later. Only the client's count bounds that, from its reading on (R4).
func (e *engine) timeOfRead(sent wire.Sent, arrival shard.Instant) readTime {
	check := e.clockChecks.load()
	now := clock.Now() // Read once, or a wait for the processor in between would date the read too early.
	dueBy := e.dueBy(check, now)
	waited := shard.WallTime(now.Sub(arrival).Milliseconds())
	then := readTime{Span: walltime.Exactly(dueBy - waited), tie: check.Tie}
	// A short stop is never found, and leaves the vote behind until two hosts have answered. One
	// answer shows it, so a clock that is only a little ahead counts too.
	if told := check.Told; told.At(now)-dueBy <= shard.WallTime(walltime.Tolerance.Milliseconds()) {
		if then.Latest = max(then.Latest, told.Latest(arrival)); check.Through >= arrival {
			then.Earliest = then.Latest
		}
	}
	if then.tie.Tied() {
		then.disputedUntil = then.tie.DisputedUntil(now, e.time.own()) - waited
		then.Latest = max(then.Latest, then.disputedUntil)
	}
	switch {
	case check.Through >= arrival:
	case check.Through < sent.Reading:
		then.Latest = math.MaxInt64
	case sent.Latest > arrival:
		then.Latest += shard.WallTime(sent.Latest.Sub(arrival).Milliseconds())
	}
	return then
}

// dueBy returns the time by which reads wait for deletes. The vote is behind after a stop of the
// monotonic clock (F5), and any one wall clock may be too. So this machine's, and the last that another
// host told, both count until the vote is renewed. One that is ahead only makes a read wait, since the primary decides.
func (e *engine) dueBy(check core.ClockCheck, now shard.Instant) shard.WallTime {
	voted := e.time.spanAt(now).Earliest
	if doubtedAt := max(check.StoppedAt, check.Pauses.SuspectAt); doubtedAt != 0 && now.Sub(doubtedAt) < firstVoteWait {
		return max(voted, e.time.own(), check.Told.At(now))
	}
	return voted
}

// outlive waits a while for the deletes of keys that are due, or to learn whether any are.
// It returns what to finish next: a response to fill again, or a refusal.
func (r *reads) outlive(ctx context.Context, req *wire.Request, due expiring, deadline shard.Instant) *wire.Response {
	now := clock.Now()
	bound := freshness.Bound{MaxAge: shard.MaxAge, Arrival: now} // The read's own was met before.
	switch {
	case due.tie.Tied(): // It may last for days, and another node may hear a third clock.
		return r.refuse(req, wire.Refuse(wire.Stale, "%s cannot tell whether a key of shard %d has expired: it %v", r.node.ID, req.Shard, due.tie))
	case due.keys == nil:
		r.node.engine.clockChecks.missedAt.Store(int64(now))
		if !r.node.engine.awaitClockCheck(ctx, due.unchecked, deadline) {
			return r.refuse(req, wire.Refuse(wire.Stale, "%s hears from no other host, so it cannot tell whether a key of shard %d has expired", r.node.ID, req.Shard))
		}
	case now >= deadline || ctx.Err() != nil:
		return r.refuseDue(req)
	default:
		bound.After = r.askForDeletes(ctx, req.Shard, r.lookAhead(req, due.keys), min(deadline, now.Add(syncset.Tick)))
	}
	if refusal := r.await(ctx, req.Shard, bound, deadline); refusal != nil && due.keys == nil {
		return r.refuse(req, refusal)
	} else if refusal != nil {
		return r.refuseDue(req)
	}
	return &wire.Response{Call: req.Call, Verb: req.Verb}
}

// lookAhead adds the due keys that a scan would meet next. Its page shows only as many as its
// limit, and each such page would cost a commit. One of a shard's scans looks at a time.
func (r *reads) lookAhead(req *wire.Request, due [][]byte) [][]byte {
	looking := &r.copyViews[req.Shard].errands.looking
	if req.Verb != wire.Scan || req.Range.Limit >= shard.MaxBatchKeys || !looking.TryLock() {
		return due
	}
	defer looking.Unlock()
	r.bulk.enter()
	defer r.bulk.leave()
	e := &r.node.engine
	if more := dueInTheWay(r.node.state, req.Shard, req.Range, e.dueBy(e.clockChecks.load(), clock.Now())); len(more) > len(due) {
		return more
	}
	return due
}

// dueInTheWay returns up to a batch of the due keys that a scan must pass to fill its page.
func dueInTheWay(store *state.Store, id shard.ID, scan shard.Range, now shard.WallTime) (due [][]byte) {
	wanted := scan.Limit
	scan.Limit = shard.MaxBatchKeys
	rows, _, _ := store.Scan(id, scan, nil, new(state.Arena)) // The scan itself reports an error.
	for i := 0; i < len(rows) && wanted > 0; i++ {
		if rows[i].Due(now) {
			due = append(due, bytes.Clone(rows[i].Key))
		} else {
			wanted--
		}
	}
	return due
}

// askForDeletes returns a position past them. It returns zero only once the time is up, since the
// sweep of a primary that does not answer may still get there.
func (r *reads) askForDeletes(ctx context.Context, id shard.ID, keys [][]byte, until shard.Instant) shard.Position {
	errand := r.copyViews[id].errands.join(r.node, id, keys)
	waitFor(ctx, errand.done, until)
	select {
	case <-errand.done:
		if errand.position == 0 {
			waitFor(ctx, nil, until)
		}
		return errand.position
	default:
		return 0
	}
}

func (r *reads) refuseDue(req *wire.Request) *wire.Response {
	refusal := wire.Refuse(wire.Stale, "shard %d on %s has a key whose time has come, and not yet its delete", req.Shard, r.node.ID)
	if failure := r.copyViews[req.Shard].errands.failure.Load(); failure != nil {
		refusal.Reason += ": " + failure.Reason
	}
	return r.refuse(req, refusal)
}

// errand asks a primary to look at some keys, which makes it log the deletes of those that are due (W1).
type errand struct {
	keys     map[string]bool
	done     chan struct{}
	position shard.Position // Once done: past those deletes, or zero if the primary did not answer.
}

// errands keeps one errand in flight for a shard, however many reads wait.
type errands struct {
	looking sync.Mutex                  // Held by lookAhead.
	failure atomic.Pointer[route.Error] // Why the last one got no answer, or nil.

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
		keys := make([][]byte, 0, len(next.keys))
		for key := range next.keys {
			keys = append(keys, []byte(key))
		}
		req := wire.Request{Verb: wire.Change, Shard: id, Write: shard.Write{Ops: commands.Looks(keys), Urgent: true}}
		result := n.router.Do(context.Background(), &req, route.Plan{Timeout: maxReadWait})
		next.position = result.Response.Position
		e.failure.Store(result.Err)
		close(next.done)
	}
}
