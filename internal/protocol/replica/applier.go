package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// A step that has committed much hands its entries to the Applier, which applies and publishes them beside the next steps.
// A copy keeps those entries, and counts them as unapplied until a later step finds that they are done. So a primary
// evaluates writes against them meanwhile, and waits for nothing. Whatever must not wait behind them, such as the
// withdrawal of a proof, or must find the state at rest, calls Copy.Settle first. See journal/applying-beside-the-steps.md.

const (
	// DefaultManyEntries is how many entries of its sync sets a step must have committed to hand them over.
	// A few take less time to apply than another thread takes to wake.
	DefaultManyEntries = 24
	// longBytes of one shard's entries may take a millisecond to apply. Any copy hands those over.
	longBytes = 64 << 10
	// With more than maxHandedBytes still to apply, a step helps with them.
	maxHandedBytes = 16 << 20
	spareBatches   = 4
	// An entry's receipt lies within its first receiptBytes, unless its outcome is long.
	receiptBytes = 48
)

// Aside runs an Applier beside the steps.
type Aside interface {
	// StartApplying does not block, and does not call back. Soon after, Run must be called outside any step.
	StartApplying(*Applier)
}

// Applier applies and publishes batches of changes, in order.
type Applier struct {
	prepare  sync.Once
	state    State
	observer Observer

	running sync.Mutex // Held while a batch is applied.
	err     error      // The first failure, after which nothing is applied or published.
	warmer  Warmer

	mu    sync.Mutex
	queue []*batch

	// These are the steps' own.
	handed      []*batch // In order, until they are forgotten.
	handedBytes int
	spare       []*batch
}

// batch is what one step has handed over.
type batch struct {
	changes []change
	entries []shard.Entry
	bytes   int

	done    atomic.Bool
	err     error // Once done.
	counted bool  // Its copies know that it is done.
}

// change takes one copy to a position and a date.
type change struct {
	copy     *Copy // Only steps may use it.
	id       shard.ID
	from, to int // In the batch's entries.
	applied  shard.Position
	date     freshness.Date
	long     bool // One entry is. Many short ones take no longer to apply than they took to log.
}

// Run returns once all that has been handed over is applied. Any goroutine may call it.
func (a *Applier) Run() {
	a.running.Lock()
	defer a.running.Unlock()
	for b := a.next(); b != nil; b = a.next() {
		a.apply(b)
		b.err = a.err
		b.done.Store(true)
	}
}

func (a *Applier) next() *batch {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) == 0 {
		return nil
	}
	b := a.queue[0]
	a.queue = slices.Delete(a.queue, 0, 1)
	return b
}

func (a *Applier) apply(b *batch) {
	warmed := 0
	for i, c := range b.changes {
		if i == warmed {
			for ; warmed < len(b.changes) && !a.warmer.Full(); warmed++ {
				next := &b.changes[warmed]
				a.warmer.Add(next.id, b.entries[next.from:next.to])
			}
			a.warmer.Warm(a.state)
		}
		if a.err == nil && c.to > c.from {
			a.err = a.state.Apply(c.id, b.entries[c.from:c.to])
		}
		if a.err != nil {
			return
		}
		a.observer.Readable(c.id, c.applied, c.date)
	}
}

// HandOver comes before a step applies anything. It gives the Applier the changed copies that should go there.
func (h *Host) HandOver() {
	entries := 0
	for _, c := range h.Changed {
		if c.IsMember() {
			entries += int(c.committed.Position - c.handed)
		}
	}
	a, many := &h.applier, entries >= h.ManyEntries
	if a.handedBytes > maxHandedBytes {
		h.settle()
	}
	var b *batch
	for _, c := range h.Changed {
		bytes := shard.SizeOf(c.Unapplied())
		wanted := c.Applying() || bytes >= longBytes || many && bytes > 0
		if !wanted || !c.mayPublishLate() {
			continue
		}
		if b == nil {
			b = a.newBatch()
		}
		c.handTo(b, bytes)
	}
	if b != nil {
		a.prepare.Do(func() { a.state, a.observer = h.State, h.Observer })
		a.handed, a.handedBytes = append(a.handed, b), a.handedBytes+b.bytes
		a.mu.Lock()
		a.queue = append(a.queue, b)
		a.mu.Unlock()
		h.Aside.StartApplying(a)
	}
}

// mayPublishLate reports that the copy has nothing to take back from readers.
func (c *Copy) mayPublishLate() bool {
	dated := c.Date().Anchor != 0 && c.host.SteadySince() < c.host.Now
	return dated && !c.Frozen() && c.standstill == nil
}

func (a *Applier) newBatch() *batch {
	if len(a.spare) == 0 {
		return new(batch)
	}
	b := a.spare[len(a.spare)-1]
	a.spare = a.spare[:len(a.spare)-1]
	*b = batch{changes: b.changes[:0], entries: b.entries[:0]}
	return b
}

func (c *Copy) handTo(b *batch, bytes int) {
	c.Keep()
	if c.wokeWith != (freshness.Date{}) { // The shared date moves on, and must not speak for these entries before they are applied.
		c.host.Observer.Readable(c.ID, c.applied, c.wokeWith)
	}
	own := change{copy: c, id: c.ID, from: len(b.entries), applied: c.committed.Position, date: c.Date()}
	own.long = slices.ContainsFunc(c.Unapplied(), func(e shard.Entry) bool { return len(e.Bytes()) >= longBytes })
	b.entries = append(b.entries, c.Unapplied()...)
	own.to = len(b.entries)
	b.changes, b.bytes = append(b.changes, own), b.bytes+bytes
	c.handed, c.handedNow = own.applied, true
	c.openChanges++
	if own.long {
		c.longChanges++
	}
}

// Applying reports that the Applier has some change of the copy. The state may then be past Applied.
func (c *Copy) Applying() bool { return c.openChanges > 0 }

// ApplyingLong reports that a look at the shard's state may have to wait for longer than a step should.
func (c *Copy) ApplyingLong() bool { return c.longChanges > 0 }

// Settle waits until the state is exactly at Applied, and readers have been told of all that was handed over.
func (c *Copy) Settle() {
	if c.Applying() {
		c.host.settle()
	}
}

func (h *Host) settle() {
	h.applier.Run()
	h.countApplied()
}

// countApplied tells the copies of the batches that are done.
func (h *Host) countApplied() {
	a := &h.applier
	for _, b := range a.handed {
		if !b.done.Load() || h.Fail(b.err) {
			return
		}
		if b.counted {
			continue
		}
		b.counted, a.handedBytes = true, a.handedBytes-b.bytes
		for _, e := range b.entries {
			prefetch.Slice(e.Bytes()[:min(len(e.Bytes()), receiptBytes)])
		}
		for i := range b.changes {
			own := &b.changes[i]
			c := own.copy
			c.applied = own.applied
			c.openChanges--
			if own.long {
				c.longChanges--
			}
			c.OnApplied(b.entries[own.from:own.to])
		}
	}
}

// TakeApplied begins a step. It calls applied for each copy whose changes the Applier has finished.
func (h *Host) TakeApplied(applied func(*Copy)) {
	a := &h.applier
	h.countApplied()
	for len(a.handed) > 0 && a.handed[0].counted {
		b := a.handed[0]
		for i := range b.changes {
			applied(b.changes[i].copy)
		}
		clear(b.changes)
		clear(b.entries)
		a.handed = slices.Delete(a.handed, 0, 1)
		if len(a.spare) < spareBatches {
			a.spare = append(a.spare, b)
		}
	}
}
