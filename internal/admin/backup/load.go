package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// One round is being written while the next fills.
	maxRoundRows  = 32 << 10
	maxRoundBytes = 8 << 20
	// A batch has at most batchBytes or one row, and at most shard.MaxBatchKeys.
	batchBytes      = 256 << 10
	batchesInFlight = 1024
)

// emitter takes a row, which it keeps, and the line that it came from.
type emitter func(item, Line) error

// Loaded says how far a load has come.
type Loaded struct {
	Through Line  // Every line up to this one is stored.
	Rows    int64 // Read from those lines, in this run.
	Expired int64 // Among Rows, those whose time had passed, so that they left no key.
	Kept    int64 // Among Rows, those that a restore left out because their key existed.
}

func (l *Loaded) add(more Loaded) {
	l.Rows, l.Expired, l.Kept = l.Rows+more.Rows, l.Expired+more.Expired, l.Kept+more.Kept
}

// load stores the rows that source emits after line before, and tells stored after
// each round. A round commits before the next is sent, so the last row for a key
// wins. If source fails, all that it emitted is stored first.
//
// An interrupted load does not wait for source, which may be blocked on a pipe.
//
// A restore gives its locks, by shard. A batch is then stored only under its lock, and a shard without one gets none.
func (c *Cluster) load(
	ctx context.Context, locks []*lock, held *holdback, before Line, source func(emitter) error, stored func(context.Context, Loaded) error,
) (Loaded, error) {
	in := new(inbox)
	in.changed.L = &in.mu
	defer in.close(nil)
	writing, cancel := withGrace(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { in.close(ctx.Err()) })()
	go func() { in.close(source(in.put)) }()
	var stillHeld error
	for done, r := (Loaded{Through: before}), (round{}); ; {
		var err error
		if r, err = in.take(r); len(r.rows) == 0 {
			return done, cmp.Or(err, stillHeld)
		}
		var types keyTypes
		if locks == nil { // A restore meets only its own rows.
			if types, err = c.typesOf(writing, r.continued()); err != nil {
				return done, err
			}
		}
		kept, badLine := r.merge(types, locks != nil, held, c.now())
		if err := c.writeItems(writing, r.rows, locks); err != nil {
			return done, err
		}
		done.add(kept)
		done.Through, stillHeld = held.limit(max(done.Through, kept.Through))
		if err := cmp.Or(stored(writing, done), badLine); err != nil {
			return done, err
		}
	}
}

// withGrace returns a context that ends stopGrace after ctx.
func withGrace(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(stopGrace, cancel) })
	return longer, func() { stop(); cancel() }
}

// batch is the ops for one write.
type batch struct {
	ops   []shard.Op
	bytes int
}

var (
	spareBatches = sync.Pool{New: func() any { return new(batch) }}
	spareFrames  = sync.Pool{New: func() any { return new([]byte) }}
)

func encodedSize(req *wire.Request) int {
	frame := spareFrames.Get().(*[]byte)
	defer spareFrames.Put(frame)
	*frame = req.Append((*frame)[:0])
	return len(*frame)
}

// writeItems stores items in any order. The rest of a large collection follows its first piece, which replaces the key.
func (c *Cluster) writeItems(ctx context.Context, items []item, locks []*lock) error {
	writes, writing := errgroup.WithContext(ctx)
	writes.SetLimit(batchesInFlight)
	filling := map[shard.ID]*batch{}
	// A shard's batches leave in order, since a node stores rows that come sorted at half the cost.
	turns := map[shard.ID]chan struct{}{}
	send := func(id shard.ID) {
		b := filling[id]
		delete(filling, id)
		turn, next := turns[id], make(chan struct{})
		turns[id] = next
		writes.Go(func() error {
			sent := sync.OnceFunc(func() { close(next) })
			defer sent()
			if turn != nil {
				<-turn
			}
			err := c.commitEach(writing, b.ops, sent)
			*b = batch{ops: slices.Delete(b.ops, 0, len(b.ops))}
			spareBatches.Put(b)
			return err
		})
	}
	var later []item
	for _, row := range items {
		if row.Type.IsCollection() {
			// A restore meets only its own rows. If a first piece replaced the key, a late one would undo the others.
			row.continues = row.continues || locks != nil
			pieces := row.pieces()
			row, later = pieces[0], append(later, pieces[1:]...)
		}
		id, size := shard.Of(row.Key, c.shards), row.cost()
		if locks != nil && locks[id] == nil {
			continue
		}
		b := filling[id]
		if b != nil && (b.bytes+size > batchBytes || len(b.ops)+maxItemOps > shard.MaxBatchKeys) {
			send(id)
			b = nil
		}
		if b == nil {
			b = spareBatches.Get().(*batch)
			if filling[id] = b; locks != nil {
				b.ops = append(b.ops, locks[id].check())
			}
		}
		b.ops, b.bytes = row.appendOps(b.ops), b.bytes+size
	}
	for id := range filling {
		send(id)
	}
	if err := writes.Wait(); err != nil || later == nil {
		return err
	}
	return c.writeItems(ctx, later, locks)
}
