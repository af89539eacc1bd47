package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// maxWaitGap is how many entries ahead a read's position may be to be worth a wait.
	maxWaitGap      = 1 << 24
	maxWaitingReads = 16384
)

// reads is the one read path (R1, R2). It takes no part in the protocol's steps
// unless a read has to wait, or finds frames on a lazy lane.
type reads struct {
	node      *node
	copyViews []copyView   // By shard.
	waiting   atomic.Int32 // Of both kinds.
	places    places
	served    atomic.Uint64
	refused   atomic.Uint64
	bugs      atomic.Uint64 // Requests, writes too, whose evaluation has panicked.
	onBug     func(error)
	meter     *meter.Meter
	lazyFeed  lazyFeed
	wants     wants
	getsTurns sync.Pool

	fetchers  chan *fetcher // Those that are free.
	bulk      bulk
	queries   bulk // One place fewer than bulk, so that no line of reads waits for a long query.
	listings  bulk
	interests interests
}

// copyView is what the protocol has published of one copy.
type copyView struct {
	proofView
	wanted     atomic.Int64           // When a read last asked for an early proof.
	lockKey    atomic.Pointer[[]byte] // Its shard.RestoreLock, which takes a search.
	standstill atomic.Pointer[replica.Standstill]

	changed bell
	proved  bell // Rings only for a new proof, so that writes do not wake the reads that wait for one.
	watches watches
	errands errands
}

// proofView is the part of a copyView that every read needs, which fits one cache line.
type proofView struct {
	held    atomic.Bool
	applied atomic.Uint64
	own     atomicDate                 // See date.
	shared  atomic.Pointer[sharedDate] // Set while the copy rests.
	openIn  atomic.Uint64              // The last shard.Generation in which no restore was found to hold the shard.
	stoodAt atomic.Uint64              // The position of the last standstill. It may have let a read through, so no answer names a lower one.
}

func (r *reads) init(n *node, shards int) {
	r.node, r.copyViews, r.meter = n, make([]copyView, shards), meter.New(shards)
	r.onBug = n.noteBug
	r.fetchers, r.lazyFeed.waiting = newFetchers(), &r.waiting
	r.listings, r.interests.room = make(bulk, maxListings), memoryOf(n.Options).interests()
	r.bulk = make(bulk, memoryOf(n.Options).largeAnswers())
	r.queries = make(bulk, cap(r.bulk)-1)
}

// Readable implements replica.Observer.
func (r *reads) Readable(id shard.ID, applied shard.Position, proven freshness.Date) {
	view := &r.copyViews[id]
	view.watches.published(applied, proven.At)
	view.held.Store(true)
	moved := view.applied.Swap(uint64(applied)) != uint64(applied)
	proved := view.own.store(proven)
	if proven == (freshness.Date{}) { // The copy may be replaced by one of another history.
		view.stoodAt.Store(0)
	}
	if view.shared.Store(nil); proved {
		view.proved.ring()
	}
	if moved || proved {
		view.changed.ring()
	}
}

func (view *copyView) judge(bound freshness.Bound, now shard.Instant) freshness.Verdict {
	proven := view.date()
	return bound.Judge(shard.Position(view.applied.Load()), proven, now)
}

// disproves reports whether a position had certainly not committed by a moment (F1).
// The proof is loaded first, since it speaks only of what was applied before it.
func (view *copyView) disproves(position shard.Position, at shard.Instant) bool {
	return view.date().Anchor >= at && shard.Position(view.applied.Load()) < position
}

func (r *reads) boundOf(req *wire.Request, arrival shard.Instant) freshness.Bound {
	return freshness.Bound{After: req.After, MaxAge: req.MaxAge, Arrival: arrival, Sent: r.countOf(req.Sent, arrival)}
}

// countOf returns the count of time to judge a read by: its client's (R4), or else another host's (R6).
func (r *reads) countOf(sent wire.Sent, arrival shard.Instant) wire.Sent {
	sent = r.node.engine.sightings.last.Load().Apply(sent, arrival)
	if r.node.engine.clockChecks.leapUnseen() {
		return wire.Untold // Whoever counted the time may have been paused too.
	}
	return sent
}

// TryRead answers a Get or Scan if the read rule allows it now. The answer's
// bytes are in arena, which it resets. It leaves a long query to Read.
func (r *reads) TryRead(req *wire.Request, arrival shard.Instant, out *wire.Response, arena *state.Arena) bool {
	answered, large := r.trySparing(req, arrival, out, arena)
	if !large || mayBeLong(req) || arena.MemoryOnly { // Those in bulk may be waiting for the disk.
		return answered
	}
	r.bulk.enter()
	defer r.bulk.leave()
	return r.tryInto(req, arrival, out, arena)
}

// trySparing is TryRead for an answer that needs no place in bulk, or else says that it is large.
func (r *reads) trySparing(req *wire.Request, arrival shard.Instant, out *wire.Response, arena *state.Arena) (answered, large bool) {
	arena.Reset()
	arena.Sparing = true
	answered = r.tryInto(req, arrival, out, arena)
	arena.Sparing = false
	return answered, arena.Outgrown()
}

func (r *reads) tryInto(req *wire.Request, arrival shard.Instant, out *wire.Response, arena *state.Arena) bool {
	r.lazyFeed.pull(arrival)
	arena.Brief = true
	if r.copyViews[req.Shard].judge(r.boundOf(req, arrival), arrival) != freshness.Fresh || !r.fill(context.Background(), req, out, arena) || r.expiring(req, out, arrival).holdsUp() {
		return false
	}
	r.meter.Read(req, arrival)
	return true
}

// fill reads the state. The state only moves forward, so it is at least as far as
// the copyView said. The exception is a damaged copy, which loses its proof first.
func (r *reads) fill(ctx context.Context, req *wire.Request, out *wire.Response, arena *state.Arena) bool {
	var err error
	arena.Reset()
	out.Call, out.Verb, out.Refusal, out.Reached = req.Call, req.Verb, wire.Refusal{}, nil
	switch {
	case req.Verb == wire.Get && len(req.Queries) > 0:
		out.Rows, out.Position, err = r.query(ctx, req, out, arena)
	case req.Verb == wire.List:
		err = r.list(req, out)
	case req.Verb == wire.Get:
		out.Rows, out.Position, err = r.node.state.Get(req.Shard, req.Keys, out.Rows[:0], arena)
		out.Reached = hideHeads(out.Rows, req.Keys)
	default:
		out.Rows, out.Position, err = r.node.state.Scan(req.Shard, req.Range, out.Rows[:0], arena)
		out.Reached = hideHeads(out.Rows, nil)
	}
	if errors.Is(err, state.ErrTooLarge) {
		out.Refusal = *wire.Refuse(wire.TooLarge, "the values pass %d bytes; ask for fewer keys", shard.MaxBatchBytes)
	}
	var shown bool
	if out.Position, shown = r.copyViews[req.Shard].shown(req, out.Position); err != nil || !shown || out.Position < req.After {
		return false
	}
	if r.mayBeRestoring(req, out.Position) {
		return r.findOpen(req.Shard, out, arena) && r.fill(ctx, req, out, arena)
	}
	r.served.Add(uint64(max(1, len(req.Keys))))
	return true
}

// Read answers a Get, Scan or Follow from this node's copy, after waiting briefly
// if the read rule needs it, or refuses.
func (r *reads) Read(ctx context.Context, req *wire.Request, arrival shard.Instant) *wire.Response {
	if !r.enter(req.Verb) {
		return r.refuse(req, r.overloaded())
	}
	defer r.leave(req.Verb)
	deadline := clock.Now().Add(maxReadWait)
	out, due := r.finish(ctx, req, r.wait(ctx, req, arrival), arrival, nil)
	for due.holdsUp() {
		out, due = r.finish(ctx, req, r.outlive(ctx, req, due, deadline), arrival, nil)
	}
	return out
}

// places counts the requests that wait.
type places struct {
	reads, watchers atomic.Int32
	bytes           atomic.Int64 // Of the large reads that came on the wire port.
}

func (p *places) of(verb wire.Verb) (taken *atomic.Int32, most int32) {
	if verb.IsFeed() {
		return &p.watchers, maxWatchers
	}
	return &p.reads, maxWaitingReads
}

// take takes a place if there is one, where p has one of some equal shares of the node's.
func (p *places) take(verb wire.Verb, shares int32) bool {
	taken, most := p.of(verb)
	if taken.Add(1) > most/shares {
		taken.Add(-1)
		return false
	}
	return true
}

func (p *places) free(verb wire.Verb) {
	taken, _ := p.of(verb)
	taken.Add(-1)
}

// enter takes a place among the waiting requests, if there is one.
func (r *reads) enter(verb wire.Verb) bool {
	if !r.places.take(verb, 1) {
		return false
	}
	if r.waiting.Add(1) == 1 {
		r.lazyFeed.review()
	}
	return true
}

func (r *reads) leave(verb wire.Verb) {
	r.places.free(verb)
	if r.waiting.Add(-1) == 0 {
		r.lazyFeed.review()
	}
}

func (r *reads) overloaded() *wire.Refusal {
	return wire.Refuse(wire.Overloaded, "too many reads wait on %s", r.node.ID)
}

func (r *reads) refuse(req *wire.Request, why *wire.Refusal) *wire.Response {
	if why.Code != wire.NoCopy { // That read is only passed on to a node that holds the shard.
		r.refused.Add(1)
	}
	applied := shard.Position(r.copyViews[req.Shard].applied.Load())
	return &wire.Response{Call: req.Call, Verb: req.Verb, Refusal: *why, Position: applied}
}

// finish is the part of Read that takes memory. In place of an answer that would show keys
// which may be due, it returns those, for outlive. Any other goes to send too, if there is one.
func (r *reads) finish(ctx context.Context, req *wire.Request, out *wire.Response, arrival shard.Instant, send func(*wire.Response)) (*wire.Response, expiring) {
	arena := &state.Arena{Sparing: true}
	if out, due := r.finishIn(ctx, arena, req, out, arrival, send); !arena.Outgrown() {
		return out, due
	}
	return r.finishLarge(ctx, req, out, arrival, send)
}

// finishLarge is finish for a read that has outgrown a sparing arena.
func (r *reads) finishLarge(ctx context.Context, req *wire.Request, out *wire.Response, arrival shard.Instant, send func(*wire.Response)) (*wire.Response, expiring) {
	if mayBeLong(req) {
		if !r.queries.enterInTime(ctx, arrival) {
			return r.finishIn(ctx, new(state.Arena), req, r.refuseLong(req), arrival, send)
		}
		defer r.queries.leave()
	}
	r.bulk.enter()
	defer r.bulk.leave()
	return r.finishIn(ctx, new(state.Arena), req, out, arrival, send)
}

// finishIn is finish, but does nothing if the read outgrows the arena.
func (r *reads) finishIn(ctx context.Context, arena *state.Arena, req *wire.Request, out *wire.Response, arrival shard.Instant, send func(*wire.Response)) (_ *wire.Response, due expiring) {
	if out.Code == wire.OK && !req.Verb.IsFeed() {
		filled := r.fill(ctx, req, out, arena)
		if arena.Outgrown() {
			out.Refusal = wire.Refusal{}
			return nil, due
		}
		if filled {
			due = r.expiring(req, out, arrival)
		} else if out.Code == wire.OK {
			out = r.refuse(req, wire.Refuse(wire.Stale, "%s cannot read its copy of shard %d", r.node.ID, req.Shard))
		}
	}
	if due.holdsUp() {
		return nil, due
	}
	if send != nil {
		send(out)
	}
	return out, due
}

func (r *reads) explain(id shard.ID, bound freshness.Bound, verdict freshness.Verdict, now shard.Instant) *wire.Refusal {
	view, self := &r.copyViews[id], r.node.ID
	proven := view.date().At
	switch {
	case verdict == freshness.Behind:
		return wire.Refuse(wire.Behind, "shard %d on %s is at position %d, not yet %d", id, self, view.applied.Load(), bound.After)
	case view.date().Anchor == 0:
		return wire.Refuse(wire.Stale, "shard %d on %s has no proof of freshness yet", id, self)
	case bound.Sent == wire.Untold && bound.MaxAge > 0:
		return wire.Refuse(wire.Stale, "%s hears from no other host, so it cannot tell how old its copy of shard %d is", self, id)
	case bound.Sent != wire.Untold && view.date().Anchor < bound.Sent.Reading:
		return wire.Refuse(wire.Stale, "shard %d on %s has had no proof of freshness since this client read the node's clock", id, self)
	default:
		return wire.Refuse(wire.Stale, "shard %d on %s may be %v behind, and the read allows %v",
			id, self, max(now, bound.Sent.Latest).Sub(proven).Round(time.Millisecond), bound.MaxAge.Round(time.Millisecond))
	}
}
