package node

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
)

// latest holds the last value of each shard until a worker takes them all.
type latest[V any] struct {
	wake    chan struct{}
	mu      sync.Mutex
	pending map[shard.ID]V
}

func newLatest[V any]() *latest[V] {
	return &latest[V]{wake: make(chan struct{}, 1), pending: make(map[shard.ID]V)}
}

func (l *latest[V]) put(id shard.ID, value V) {
	l.mu.Lock()
	l.pending[id] = value
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *latest[V]) take() (batch map[shard.ID]V) {
	l.mu.Lock()
	defer l.mu.Unlock()
	batch, l.pending = l.pending, make(map[shard.ID]V)
	return batch
}

func (l *latest[V]) drop(id shard.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.pending, id)
}

// dropRepeat forgets a request that was repeated while its answer was on the way.
func dropRepeat[V comparable](l *latest[V], id shard.ID, answered V) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending[id] == answered {
		delete(l.pending, id)
	}
}

// serve passes on batches until ctx ends. It waits for the step in progress, so that all
// of that step's values go together.
func (l *latest[V]) serve(ctx context.Context, e *engine, handle func(map[shard.ID]V)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		var batch map[shard.ID]V
		e.step(func(*core.Core) { batch = l.take() })
		if len(batch) > 0 {
			handle(batch)
		}
	}
}

// witness implements replica.Witness.
type witness struct {
	node       *node
	saved      folder.Intents // Changed only by save, within a step.
	file       *folder.IntentFile
	intents    *latest[shard.Intent]
	watermarks *latest[control.Watermark]
	lists      *latest[shard.Epoch]
	absences   *latest[shard.Instant]
	settled    *latest[shard.Config]
}

func newWitness(n *node) *witness {
	return &witness{
		node: n, saved: maps.Collect(maps.All(n.standing.intents)), file: n.folder.IntentFile(n.standing.intents),
		intents: newLatest[shard.Intent](), watermarks: newLatest[control.Watermark](), lists: newLatest[shard.Epoch](),
		absences: newLatest[shard.Instant](), settled: newLatest[shard.Config](),
	}
}

func (w *witness) Intent(id shard.ID) shard.Intent { return w.saved[id] }

func (w *witness) SaveIntent(id shard.ID, intent shard.Intent) { w.intents.put(id, intent) }

func (w *witness) Intact() bool { return w.node.reliable() }

func (w *witness) Forgot() bool { return w.node.left() }

func (w *witness) LastStop(id shard.ID) shard.Stop { return w.node.standing.stops[id] }

func (w *witness) Whole(boot shard.BootID) bool { return w.node.folder.Whole(boot) }

func (w *witness) FirstBoot() shard.BootID {
	s := &w.node.standing
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.saved.Left || s.saved.CaughtUp != s.saved.First {
		return 0
	}
	return s.saved.First
}

func (w *witness) Watermark(id shard.ID, committed shard.Point) {
	w.watermarks.put(id, control.Watermark{Shard: id, Point: committed})
}

func (w *witness) ReadWitnesses(id shard.ID, epoch shard.Epoch) { w.lists.put(id, epoch) }

func (w *witness) Confirm(id shard.ID, awayAt shard.Instant) { w.absences.put(id, awayAt) }

func (w *witness) Settle(config shard.Config) { w.settled.put(config.Shard, config) }

func (w *witness) start(ctx context.Context) {
	n := w.node
	n.tasks.Go(func() { w.intents.serve(ctx, &n.engine, w.save) })
	n.tasks.Go(func() {
		w.watermarks.serve(ctx, &n.engine, func(batch map[shard.ID]control.Watermark) { w.raise(ctx, batch) })
	})
	n.tasks.Go(func() {
		w.lists.serve(ctx, &n.engine, func(batch map[shard.ID]shard.Epoch) { w.readLists(ctx, batch) })
	})
	n.tasks.Go(func() { n.keepSettling(ctx, w.settled) })
	n.tasks.Go(func() { // After a failure the core asks again.
		w.absences.serve(ctx, &n.engine, func(batch map[shard.ID]shard.Instant) { _ = n.confirmConfigs(ctx, batch) })
	})
}

func (w *witness) save(batch map[shard.ID]shard.Intent) {
	n := w.node
	for id, intent := range batch {
		batch[id] = w.saved[id].With(intent)
	}
	n.Threads.Waiting(true)
	err := w.file.Save(batch)
	if n.Threads.Waiting(false); err != nil {
		n.fail(err)
		return
	}
	n.engine.step(func(c *core.Core) {
		maps.Copy(w.saved, batch)
		for id := range batch {
			c.IntentSaved(id)
		}
	})
}

// stopInOrder ends the protocol, and then records that this run acknowledges nothing more (S9).
func (n *node) stopInOrder() {
	c := n.engine.stop()
	if c == nil {
		return
	}
	if stops := c.Stops(); len(stops) > 0 {
		if err := n.folder.SaveStops(stops); err != nil {
			n.Logger.Warn("cannot record the stop, so after a reboot this node recovers a shard only with every other member", "error", err)
		}
	}
}

// raise drops what fails, since the core asks again.
func (w *witness) raise(ctx context.Context, batch map[shard.ID]control.Watermark) {
	held, _ := w.node.store.RaiseWatermarks(ctx, slices.Collect(maps.Values(batch)))
	w.node.engine.step(func(c *core.Core) {
		for _, mark := range held {
			// A new primary's read must be a new one, since it asks only once.
			if asked := batch[mark.Shard]; asked.Position != 0 || c.Config(mark.Shard).Primary() != c.Self() {
				dropRepeat(w.watermarks, mark.Shard, asked)
			}
			c.WatermarkIs(mark.Shard, mark.Point)
		}
	})
}

// readLists drops what fails, too.
func (w *witness) readLists(ctx context.Context, asked map[shard.ID]shard.Epoch) {
	ids := slices.Collect(maps.Keys(asked))
	lists, _ := w.node.store.ReadWitnesses(ctx, ids)
	lists = w.node.withReplacedWitnesses(ctx, ids, lists, asked)
	w.node.engine.step(func(c *core.Core) {
		for i, list := range lists {
			dropRepeat(w.lists, ids[i], asked[ids[i]])
			c.WitnessesAre(ids[i], asked[ids[i]], list)
		}
	})
}
