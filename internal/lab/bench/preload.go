package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	batchKeys       = 500
	batchBytes      = 64 << 10
	batchesInFlight = 32
	// roundBytes is how far the preload runs ahead of the slowest copy. Further
	// than a log's length would cost snapshots.
	roundBytes = 16 << 20
	// storeRate is the bytes a second that one of many generators stores, for each of its
	// nodes. That is about twice the slice's stream; unpaced, they fill the long links together.
	storeRate    = 32 << 10
	patience     = 2 * time.Minute // For one batch, or for one copy to catch up.
	retryBackoff = 20 * time.Millisecond

	// After the preload, the nodes have up to maxSettles samples to fall to idleShare
	// of a core each.
	settleSample = 250 * time.Millisecond
	maxSettles   = 80
	idleShare    = 0.05
)

// seedRow is one row to store before the load. With a zero digest, the checker
// does not follow it.
type seedRow struct {
	item
	value  []byte
	digest digest
	opaque bool // Any of newValue's values may replace it.
}

func seedValue(w workload, key slot, size int) seedRow {
	row := seedRow{item: item{slot: key}, opaque: true}
	w.name(&row.item)
	row.value, row.digest = newValue(row.key, size)
	return row
}

type seedBatch struct {
	rows  []seedRow
	bytes int
}

// preload overwrites every key, so that earlier runs leave no trace in the
// answers, and waits until the given nodes have applied it all.
func (l *Load) preload(ctx context.Context, nodes []shard.NodeID) error {
	filling := make([]seedBatch, l.layout.Shards())
	var round []seedBatch
	var rows, bytes, reported int
	var err error
	l.workload.seed(l.newRand(), func(row seedRow) bool {
		if row.opaque {
			l.samples[row.shard] = row.item
		}
		b := &filling[row.shard]
		b.rows, b.bytes = append(b.rows, row), b.bytes+len(row.key)+len(row.value)
		if len(b.rows) == batchKeys || b.bytes >= batchBytes {
			round, rows, bytes = append(round, *b), rows+len(b.rows), bytes+b.bytes
			*b = seedBatch{}
		}
		if bytes-reported >= roundBytes {
			err = l.storeRound(ctx, round, nodes)
			round, reported = nil, bytes
			l.opts.Say("stored %d rows, %d MB", rows, bytes>>20)
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	return l.storeRound(ctx, append(round, filling...), nodes)
}

// settle waits for the nodes to finish the flushes and compactions of the preload,
// which wrote in seconds what the load would in minutes.
func (l *Load) settle(ctx context.Context) {
	before := l.Survey(ctx)
	for range maxSettles {
		if clock.Sleep(ctx, settleSample) != nil {
			return
		}
		after := l.Survey(ctx)
		if ServersBetween(before, after, settleSample).Cores <= idleShare*float64(len(l.nodes)) {
			return
		}
		before = after
	}
}

func (l *Load) storeRound(ctx context.Context, round []seedBatch, nodes []shard.NodeID) error {
	storing, storeCtx := errgroup.WithContext(ctx)
	storing.SetLimit(batchesInFlight)
	for _, b := range round {
		if len(b.rows) > 0 {
			storing.Go(func() error {
				if err := l.pace.WaitN(storeCtx, min(b.bytes, batchBytes)); err != nil {
					return err
				}
				if err := l.checkOwn(storeCtx, b.rows); err != nil {
					return err
				}
				return l.store(storeCtx, b.rows)
			})
		}
	}
	if err := storing.Wait(); err != nil {
		return fmt.Errorf("storing the data: %w", err)
	}
	waiting, waitCtx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		if !l.layout.Newcomers[node] { // It may copy for hours.
			waiting.Go(func() error { return l.awaitNode(waitCtx, l.readers[node]) })
		}
	}
	if err := waiting.Wait(); err != nil {
		return fmt.Errorf("waiting for the data to reach every copy: %w", err)
	}
	return nil
}

// checkOwn fails if storing rows, which share a shard, would overwrite a value that no
// load has made.
func (l *Load) checkOwn(ctx context.Context, rows []seedRow) error {
	if l.opts.Scratch {
		return nil
	}
	req := wire.Request{Verb: wire.Get, Shard: rows[0].shard}
	for _, row := range rows {
		req.Keys = append(req.Keys, row.key)
	}
	answer, err := insist(ctx, l.view(req.Shard).readers[0].router, &req, route.Plan{Timeout: readTimeout})
	if half := len(rows) / 2; errors.Is(err, route.Word(wire.TooLarge)) && half > 0 {
		return errors.Join(l.checkOwn(ctx, rows[:half]), l.checkOwn(ctx, rows[half:]))
	}
	if err != nil {
		return err
	}
	for i, found := range answer.Rows {
		if _, own := openValue(rows[i].key, found.Value); rows[i].opaque && found.Exists() && !own {
			return fmt.Errorf("the key %q holds a value that no load made, and was left as it is; delete it, or use another cluster", rows[i].key)
		}
	}
	return nil
}

func (l *Load) store(ctx context.Context, rows []seedRow) error {
	id := rows[0].shard
	req := wire.Request{Verb: wire.Change, Shard: id}
	for _, row := range rows {
		req.Write.Ops = append(req.Write.Ops, shard.Op{Kind: shard.OpPut, Key: row.key, Value: row.value})
	}
	before := l.checker.shards[id].acked.get()
	answer, err := insist(ctx, l.view(id).writer.router, &req, route.Plan{Timeout: route.MaxWriteTimeout})
	if err != nil {
		return err
	}
	if refusal := wire.Explain(answer.Outcome.Unpack()); refusal != nil {
		return refusal
	}
	l.checker.ackedAt(id, answer.Position, before)
	for _, row := range rows {
		if row.digest != 0 {
			l.checker.learn(row.item, span{version: answer.Position, until: answer.Position, value: row.digest})
		}
	}
	return nil
}

// awaitNode waits until a node has applied every write acknowledged so far.
// It asks about many shards at once, since the node may be a long round trip away.
func (l *Load) awaitNode(ctx context.Context, r *reader) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(batchesInFlight)
	for _, id := range l.layout.ShardsOf(r.node.ID) {
		if it := l.samples[id]; it.key != nil {
			req := getOne(it, l.checker.shards[id].acked.get())
			asking.Go(func() error {
				_, err := insist(ctx, r.router, req, route.Plan{Node: r.node.ID, Timeout: readTimeout})
				return err
			})
		}
	}
	return asking.Wait()
}

func getOne(it item, after shard.Position) *wire.Request {
	return &wire.Request{Verb: wire.Get, Shard: it.shard, Keys: [][]byte{it.key}, After: after, MaxAge: shard.MaxAge}
}

// insist repeats a request for as long as it is refused for a passing reason.
func insist(ctx context.Context, router *route.Router, req *wire.Request, plan route.Plan) (*wire.Response, error) {
	for deadline := time.Now().Add(patience); ; {
		result := router.Do(ctx, req, plan)
		if result.Err == nil {
			return &result.Response, nil
		}
		code := result.Err.Code
		passing := code == wire.Stale || code == wire.Behind || code == wire.Unavailable || code == wire.Overloaded
		if !passing || time.Now().After(deadline) || clock.Sleep(ctx, retryBackoff) != nil {
			return nil, result.Err
		}
	}
}

// sweep reads back every key that the load changed. Few cold keys are read
// during a run, so a lost write to one would otherwise pass unseen.
func (l *Load) sweep(ctx context.Context) error {
	changed := make([][]item, l.layout.Shards())
	var it item
	for it.slot = range slot(l.workload.slots()) {
		l.workload.name(&it)
		if l.checker.newest(it.slot).version > l.seeded[it.shard] {
			changed[it.shard], it.key = append(changed[it.shard], it), nil
		}
	}
	perBatch := min(batchKeys, max(1, shard.MaxPageBytes/l.opts.ValueBytes))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(batchesInFlight)
	rng := l.newRand()
	for id, items := range changed {
		for batch := range slices.Chunk(items, perBatch) {
			r := pick(rng, l.view(shard.ID(id)).readers)
			reading.Go(func() error { return l.readBack(ctx, r, batch) })
		}
	}
	return reading.Wait()
}

func (l *Load) readBack(ctx context.Context, r *reader, items []item) error {
	req := getOne(items[0], l.checker.shards[items[0].shard].acked.get())
	for _, it := range items[1:] {
		req.Keys = append(req.Keys, it.key)
	}
	answer, err := insist(ctx, r.router, req, route.Plan{Timeout: readTimeout})
	if err != nil {
		return err
	}
	l.checkGet(items, answer, bounds{session: req.After})
	return nil
}
