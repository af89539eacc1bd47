package resp

import (
	"context"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// transaction is steps that take effect at one position of one shard: the body of a MULTI, or one command
// that both reads and writes. One that only reads is a single read of a copy. For any other, see onprimary.go.
type transaction struct {
	shard   shard.ID
	placed  bool // The shard is chosen.
	alone   bool // It is one command, outside MULTI.
	steps   []step
	results []result   // One for each step.
	watches []shard.Op // Version checks from WATCH.
	// lostMarks would show that its client has lost a watch. See lostwatch.go.
	lostMarks []shard.Mark
	broken    bool // A watched key changed, and nothing was done.

	// These are nil unless it writes, and shows values that it could fetch first. See oldvalues.go.
	valueKeys [][]byte
	credit    *valueCredit

	doomed   *wire.Refusal // The first error since MULTI.
	size     int           // Bytes queued.
	retained int           // Bytes of memory.
	keyCount int           // Keys queued or watched. A command without one counts as one.
}

// timeToCompete returns the part of a request's time in which it may wait for others, or start over.
// The rest is for the last attempt, since a write that the deadline cuts short ends UNKNOWN.
func timeToCompete(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline() // Every request has one.
	return context.WithDeadline(ctx, deadline.Add(-min(lastAttemptTime, time.Until(deadline)/2)))
}

// keysOf returns, once each, the keys whose rows some of the steps read.
func (t *transaction) keysOf(some func(*step) bool) (keys [][]byte) {
	seen := map[string]bool{}
	for i := range t.steps {
		s := &t.steps[i]
		for _, key := range s.keys {
			if s.queries == nil && some(s) && !seen[string(key)] {
				seen[string(key)], keys = true, append(keys, key)
			}
		}
	}
	return keys
}

func (t *transaction) keys() [][]byte { return t.keysOf(func(*step) bool { return true }) }

// countReads tells the meter of the steps' reads of rows, less one for each key that a copy has read and counted.
func (t *transaction) countReads(m *meter.Meter, counted [][]byte) {
	if !m.Watched() {
		return
	}
	reads := map[string]uint64{}
	for _, s := range t.steps {
		for _, key := range s.keys {
			if s.queries == nil {
				reads[string(key)]++
			}
		}
	}
	for _, key := range counted {
		reads[string(key)]--
	}
	for key, n := range reads {
		if n > 0 {
			m.Reread(shard.Key{Shard: t.shard, Key: []byte(key)}, n)
		}
	}
}

// changes reports whether any step writes.
func (t *transaction) changes() bool {
	return slices.ContainsFunc(t.steps, func(s step) bool { return len(s.ops) > 0 })
}

// run fills in the results, or returns why it cannot.
func (t *transaction) run(ctx context.Context, l *lane) *wire.Refusal {
	if !t.changes() {
		return t.runReads(ctx, l)
	}
	if bad := l.findMarks(ctx, t.shard, t.lostMarks); bad != nil {
		return bad
	}
	return t.runOnPrimary(ctx, l)
}

func (t *transaction) runReads(ctx context.Context, l *lane) *wire.Refusal {
	keys := t.keys()
	req := wire.Request{Verb: wire.Get, Shard: t.shard, Keys: slices.Clone(keys), MaxAge: l.view.plainAge()}
	for _, watch := range t.watches {
		req.Keys, req.MaxAge = append(req.Keys, watch.Key), 0
	}
	var r result
	if t.addQueries(&req); len(req.Keys) > 0 {
		if bad := req.Check(l.shards); bad != nil {
			return bad
		}
		r = l.read(ctx, &req, l.view, false)
	}
	unread := tooLarge(r.refusal) && len(t.watches) > 0 // The watched values need not come with it.
	if unread {
		r, req.Keys, req.Queries = result{}, slices.Clone(keys), nil
		if t.addQueries(&req); len(req.Keys) > 0 {
			r = l.read(ctx, &req, l.view, false)
		}
	}
	if r.refusal != nil {
		return r.refusal
	}
	t.dealRows(fetchedOf(keys, r.rows))
	t.dealQueries(r.rows)
	t.countReads(l.meter, keys)
	if unread {
		return t.testWatches(ctx, l)
	}
	return t.judgeWatches(ctx, l, r.rows[len(keys):])
}

func (t *transaction) addQueries(req *wire.Request) {
	for i := range t.steps {
		if s := &t.steps[i]; s.queries != nil {
			s.addTo(req)
		}
	}
}

// dealRows gives the steps that are no queries their rows.
func (t *transaction) dealRows(rows fetched) {
	for i, s := range t.steps {
		t.results[i] = result{shard: t.shard}
		for _, key := range s.keys {
			if s.queries == nil {
				t.results[i].rows = append(t.results[i].rows, rows[string(key)])
			}
		}
	}
}

// dealQueries takes rows that end with those of addQueries.
func (t *transaction) dealQueries(rows []shard.Row) {
	for i, s := range slices.Backward(t.steps) {
		if s.queries != nil {
			first := len(rows) - len(s.keys)
			rows, t.results[i].rows = rows[:first], rows[first:]
		}
	}
}

func checkVersion(key []byte, version shard.Position) shard.Op {
	return shard.Op{Kind: shard.OpCheck, Key: key, If: shard.IfVersion, Version: version}
}

func (t *transaction) reply(o *output, _ *result) {
	if t.broken {
		o.Null('*')
		return
	}
	if !t.alone {
		o.Array(len(t.steps))
	}
	shown := 0
	for i := range t.steps {
		t.steps[i].answer(o, &t.results[i])
		shown += valueBytes(t.results[i].rows)
	}
	if t.credit != nil {
		t.credit.spend(shown)
	}
}
