package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	batchKeys       = 500
	batchBytes      = 64 << 10
	batchesInFlight = 32
	// The preload goes in rounds, which all generators together fill with about roundBytes for each group. It is at most two
	// rounds ahead of the slowest copy, since more than a log's length would cost snapshots. Half a round is on its way
	// at once, which covers the longest trip and leaves the long links no queue of seconds.
	roundBytes    = 8 << 20
	maxRoundBytes = 64 << 20
	maxStoring    = 512             // Batches.
	patience      = 2 * time.Minute // For one batch, or for one copy to catch up.
	retryBackoff  = 20 * time.Millisecond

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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	size := min(max(roundBytes*l.groups()*len(l.nodes)/len(l.layout.Nodes), 2*batchBytes), maxRoundBytes)
	window := semaphore.NewWeighted(int64(size / 2))
	progress := rate.Sometimes{Interval: 2 * time.Second}
	last, stored := new(errgroup.Group), 0
	for round, bytes := range l.rounds(size) {
		storing := l.startRound(ctx, round, window, size/2)
		if err := last.Wait(); err != nil {
			return err
		}
		samples := slices.Clone(l.samples) // The next round adds to them.
		last = new(errgroup.Group)
		last.Go(func() error {
			if err := storing.Wait(); err != nil {
				return fmt.Errorf("storing the data: %w", err)
			}
			return l.awaitCopies(ctx, nodes, samples)
		})
		stored += bytes
		progress.Do(func() { l.opts.Say("sent %d MB of the data", stored>>20) })
	}
	return last.Wait()
}

// rounds yields the workload's data, about size bytes at a time.
func (l *Load) rounds(size int) iter.Seq2[[]seedBatch, int] {
	return func(yield func([]seedBatch, int) bool) {
		filling := make([]seedBatch, l.layout.Shards())
		var round []seedBatch
		bytes, wanted := 0, true
		endRound := func() {
			wanted = yield(append(round, filling...), bytes)
			round, bytes = nil, 0
			clear(filling)
		}
		l.workload.seed(l.newRand(), func(row seedRow) bool {
			if row.opaque {
				l.samples[row.shard] = row.item
			}
			b := &filling[row.shard]
			b.rows, b.bytes = append(b.rows, row), b.bytes+len(row.key)+len(row.value)
			if len(b.rows) == batchKeys || b.bytes >= batchBytes {
				round, *b = append(round, *b), seedBatch{}
			}
			bytes += len(row.key) + len(row.value)
			if bytes >= size {
				endRound()
			}
			return wanted
		})
		if wanted {
			endRound()
		}
	}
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

// startRound returns once the window, which holds room bytes, has taken every batch.
func (l *Load) startRound(ctx context.Context, round []seedBatch, window *semaphore.Weighted, room int) *errgroup.Group {
	storing, ctx := errgroup.WithContext(ctx)
	for _, b := range round {
		if len(b.rows) == 0 {
			continue
		}
		weight := int64(min(max(b.bytes, room/maxStoring), room))
		if err := window.Acquire(ctx, weight); err != nil {
			storing.Go(func() error { return err })
			break
		}
		storing.Go(func() error {
			defer window.Release(weight)
			if err := l.checkOwn(ctx, b.rows); err != nil {
				return err
			}
			return l.store(ctx, b.rows)
		})
	}
	return storing
}

// awaitCopies waits until some nodes have applied every write acknowledged so far. It asks about
// many shards at once, since a node may be a long round trip away.
func (l *Load) awaitCopies(ctx context.Context, nodes []shard.NodeID, samples []item) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxStoring * len(nodes))
	for _, node := range nodes {
		if l.layout.Newcomers[node] { // It may copy for hours.
			continue
		}
		for _, id := range l.layout.ShardsOf(node) {
			if it := samples[id]; it.key != nil {
				req := getOne(it, l.checker.shards[id].acked.get())
				asking.Go(func() error {
					_, err := insist(ctx, l.readers[node].router, req, route.Plan{Node: node, Timeout: readTimeout})
					return err
				})
			}
		}
	}
	if err := asking.Wait(); err != nil {
		return fmt.Errorf("waiting for the data to reach every copy: %w", err)
	}
	return nil
}

// checkOwn fails if storing rows, which share a shard, would overwrite a value that no
// load has made.
func (l *Load) checkOwn(ctx context.Context, rows []seedRow) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row seedRow) bool { return !row.opaque })
	if l.opts.Scratch || len(rows) == 0 {
		return nil
	}
	req := wire.Request{Verb: wire.Get, Shard: rows[0].shard, MaxAge: shard.MaxAge}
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
		if _, own := openValue(rows[i].key, found.Value); found.Exists() && !own {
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
