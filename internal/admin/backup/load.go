package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// One round is being written while the next fills.
	maxRoundRows  = 32 << 10
	maxRoundBytes = 8 << 20
	// A batch has at most batchBytes or one row, and at most shard.MaxBatchKeys.
	batchBytes      = 256 << 10
	batchesInFlight = 1024
	retryPause      = 50 * time.Millisecond
	// attemptLife is the deadline of one attempt at a batch. Every import waits that long
	// before it writes, in case one was killed just before.
	attemptLife = 3 * time.Second
	// stopGrace lets an interrupted load finish its round, so that it leaves no
	// write on its way that could land after a later one.
	stopGrace = 5 * time.Second
)

// emitter takes a row, which it keeps, and the line that it came from.
type emitter func(shard.Row, Line) error

// Loaded says how far a load has come.
type Loaded struct {
	Through Line  // Every line up to this one is stored.
	Rows    int64 // Read from those lines, in this run.
	Expired int64 // Among Rows, those whose time had passed, so that they left no key.
	Kept    int64 // Among Rows, those that a restore left out because their key existed.
}

// guards are the conditions on a restore's writes. An import has none.
type guards struct {
	locks        []*lock // By shard. A batch is stored only under its lock, and a shard without one gets none.
	keepExisting bool    // It costs the primary a lookup for each row.
}

// round is the rows that are written together. It holds only the last row for
// each key, so its batches may commit in any order.
type round struct {
	rows  map[string]shard.Row
	bytes int
	Loaded
}

// inbox hands rounds from the goroutine that reads to the one that writes. The
// writer takes whatever has come, so a slow input is not held back.
type inbox struct {
	mu      sync.Mutex
	changed sync.Cond
	filling round
	closed  bool
	err     error
}

func (in *inbox) put(row shard.Row, line Line) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	r := &in.filling
	for !in.closed && (r.Rows >= maxRoundRows || r.bytes >= maxRoundBytes) {
		in.changed.Wait()
	}
	if in.closed {
		return context.Canceled
	}
	if r.rows == nil {
		r.rows = map[string]shard.Row{}
		in.changed.Broadcast()
	}
	r.rows[string(row.Key)] = row
	r.Through, r.Rows, r.bytes = line, r.Rows+1, r.bytes+len(row.Key)+len(row.Value)
	if row.ExpiresAt != 0 && int64(row.ExpiresAt) <= time.Now().UnixMilli() {
		r.Expired++
	}
	return nil
}

// take returns the next round. After the last, it returns an empty one and why.
func (in *inbox) take() (round, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for in.filling.rows == nil && !in.closed {
		in.changed.Wait()
	}
	r := in.filling
	if in.filling = (round{}); r.rows == nil {
		return r, in.err
	}
	in.changed.Broadcast()
	return r, nil
}

func (in *inbox) close(err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.closed, in.err = true, err
		in.changed.Broadcast()
	}
}

// load stores the rows that source emits after line before, and tells stored after
// each round. A round commits before the next is sent, so the last row for a key
// wins. If source fails, all that it emitted is stored first.
//
// An interrupted load does not wait for source, which may be blocked on a pipe.
func (c *Cluster) load(ctx context.Context, before Line, source func(emitter) error, stored func(context.Context, Loaded) error) (Loaded, error) {
	return c.loadWith(ctx, guards{}, before, source, stored)
}

func (c *Cluster) loadWith(
	ctx context.Context, g guards, before Line, source func(emitter) error, stored func(context.Context, Loaded) error,
) (Loaded, error) {
	in := new(inbox)
	in.changed.L = &in.mu
	defer in.close(nil)
	writing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		in.close(ctx.Err())
		time.AfterFunc(stopGrace, cancel)
	})()
	go func() { in.close(source(in.put)) }()
	for done := (Loaded{Through: before}); ; {
		r, err := in.take()
		if r.rows == nil {
			return done, err
		}
		kept, err := c.writeRound(writing, r, g)
		if err != nil {
			return done, err
		}
		done = Loaded{Through: r.Through, Rows: done.Rows + r.Rows, Expired: done.Expired + r.Expired, Kept: done.Kept + kept}
		if err := stored(writing, done); err != nil {
			return done, err
		}
	}
}

// writeRound returns how many rows it left out for a key that exists.
func (c *Cluster) writeRound(ctx context.Context, r round, g guards) (int64, error) {
	type batch struct {
		ops   []shard.Op
		bytes int
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(batchesInFlight)
	var kept atomic.Int64
	send := func(b batch) {
		writes.Go(func() error {
			outcome, _, err := c.commit(ctx, b.ops)
			for _, applied := range outcome.Results {
				kept.Add(1 - applied)
			}
			return err
		})
	}
	filling := map[shard.ID]batch{}
	for _, row := range r.rows {
		op := shard.Op{Kind: shard.OpPut, Key: row.Key, Value: row.Value}
		if g.keepExisting {
			op.If, op.Optional = shard.IfVersion, true
		}
		if row.ExpiresAt != 0 {
			op.Expiry, op.Number = shard.ExpiryAt, int64(row.ExpiresAt)
		}
		id := op.Shard(c.shards)
		b, size := filling[id], len(row.Key)+len(row.Value)
		if b.ops != nil && b.bytes+size > batchBytes {
			send(b)
			b = batch{}
		}
		if g.locks != nil && b.ops == nil {
			if g.locks[id] == nil {
				continue
			}
			b.ops = append(b.ops, g.locks[id].check())
		}
		b.ops, b.bytes = append(b.ops, op), b.bytes+size
		if filling[id] = b; len(b.ops) == shard.MaxBatchKeys || b.bytes >= batchBytes {
			delete(filling, id)
			send(b)
		}
	}
	for _, b := range filling {
		send(b)
	}
	err := writes.Wait()
	return kept.Load(), err
}

func (c *Cluster) write(ctx context.Context, ops ...shard.Op) error {
	_, _, err := c.commit(ctx, ops)
	return err
}

// commit writes ops, which share a shard, and returns their outcome and position. It waits out a failover or an overload.
// Every attempt has one id, and ends while the shard still remembers that (W2).
func (c *Cluster) commit(ctx context.Context, ops []shard.Op) (shard.Outcome, shard.Position, error) {
	req := wire.Request{Verb: wire.Change, Shard: ops[0].Shard(c.shards), Write: shard.Write{Ops: ops}, Restoring: true}
	rand.Read(req.Write.ID[:])
	bytes := len(req.Append(nil))
	if err := c.window.enter(ctx, bytes, false); err != nil {
		return shard.Outcome{}, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, route.MaxWriteTimeout)
	defer cancel()
	for ; ; req.Write.Repeat = true {
		began := clock.Now()
		result := c.router.Do(ctx, &req, route.Plan{Timeout: attemptLife})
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
