package resp

import (
	"bytes"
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
	forwards  int  // Its messages for other shards.
	broken    bool // A watched key changed, and nothing was done.

	// fetches has, once each, the keys whose rows it may ask a copy for. If it writes, see oldvalues.go.
	fetches [][]byte
	credit  *valueCredit // Nil unless it writes and has such keys.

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

// findFetches fills in fetches. A transaction that writes needs only the values, and none if a command may change them.
func (t *transaction) findFetches() {
	writes, seen := t.changes(), map[string]bool{}
	if writes && slices.ContainsFunc(t.steps, func(s step) bool { return s.runsCommand() }) {
		return
	}
	for _, s := range t.steps {
		if s.queries != nil || writes && s.skipsValues {
			continue
		}
		for _, key := range s.keys {
			if !seen[string(key)] {
				seen[string(key)], t.fetches = true, append(t.fetches, key)
			}
		}
	}
}

// countReads tells the meter of the steps' reads of rows, but for the first of each key that a copy has counted.
func (t *transaction) countReads(m *meter.Meter, counted [][]byte) {
	if !m.Watched() {
		return
	}
	for _, s := range t.steps {
		for _, key := range s.keys {
			switch {
			case s.queries != nil:
			case len(counted) > 0 && bytes.Equal(key, counted[0]): // They are in the order of their first reads.
				counted = counted[1:]
			default:
				m.Reread(shard.Key{Shard: t.shard, Key: key})
			}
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
	r := t.read(ctx, l, t.watches)
	unread := tooLarge(r.refusal) && len(t.watches) > 0 // The watched values need not come with it.
	if unread {
		r = t.read(ctx, l, nil)
	}
	if r.refusal != nil {
		return r.refusal
	}
	rows, rest := fetchedOf(t.fetches, r.rows), r.rows[len(t.fetches):]
	for i, s := range t.steps {
		own := &t.results[i]
		own.shard, own.position = t.shard, r.position
		if s.queries != nil {
			own.rows, rest = rest[:len(s.keys)], rest[len(s.keys):]
			continue
		}
		for _, key := range s.keys {
			own.rows = append(own.rows, rows[string(key)])
		}
	}
	t.countReads(l.meter, t.fetches)
	if unread {
		return t.testWatches(ctx, l)
	}
	return t.judgeWatches(ctx, l, rest)
}

// read returns the rows of the fetches, then those of the queries, and then those of some watches.
func (t *transaction) read(ctx context.Context, l *lane, watches []shard.Op) result {
	req := wire.Request{Verb: wire.Get, Shard: t.shard, Keys: slices.Clone(t.fetches), MaxAge: l.view.plainAge()}
	for i := range t.steps {
		if s := &t.steps[i]; s.queries != nil {
			s.addTo(&req)
		}
	}
	for _, watch := range watches {
		req.Keys = append(req.Keys, watch.Key)
	}
	if len(t.watches) > 0 {
		req.MaxAge = 0
	}
	if len(req.Keys) == 0 {
		return result{}
	} else if bad := req.Check(l.shards); bad != nil {
		return result{refusal: bad}
	}
	return l.read(ctx, &req, l.view, false)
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
