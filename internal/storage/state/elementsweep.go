package state

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A string that replaces a large collection leaves its elements behind. Whatever is left behind was once
// flushed, so the sweep that finds it keeps pace with the flushes of elements, and no load outruns it.
const (
	// The sweep looks at one collection for each flushedPerCheck bytes. A large one starts with twice as many.
	flushedPerCheck = 512
	// A step that finds so many leftovers earns another.
	worthAnotherStep = leftoversPerStep / 16
)

// elementSweep is an endless sweep of all collections.
type elementSweep struct {
	owed atomic.Int64 // Collections to look at.
	due  chan struct{}

	mu   sync.Mutex
	next []byte
}

// flushed follows the flush of a table's elements, which may be nil.
func (w *elementSweep) flushed(elements *table) {
	if elements != nil {
		w.owed.Add(elements.size() / flushedPerCheck)
	}
}

// keepSweeping also sweeps all once, for what an earlier run has left.
func (s *Store) keepSweeping(ctx context.Context) {
	for first := time.After(firstSweepDelay); ctx.Err() == nil; {
		select {
		case <-first:
			_ = s.sweepWhole(ctx, elementSection)
		case <-s.elementSweep.due:
			_ = s.sweepElements(ctx, restFactor)
		case <-ctx.Done():
		}
	}
}

// sweepElements takes the steps that are owed, and at least one. After each it rests so many times as long.
func (s *Store) sweepElements(ctx context.Context, rests int) error {
	for {
		began := time.Now()
		if more, err := s.stepElementSweep(); !more || err != nil {
			return err
		}
		if clock.Sleep(ctx, time.Duration(rests)*time.Since(began)) != nil || !s.disk.awaitCompactions(ctx.Done()) {
			return ctx.Err()
		}
	}
}

func (s *Store) stepElementSweep() (more bool, err error) {
	w, left := &s.elementSweep, 0
	w.mu.Lock()
	defer w.mu.Unlock()
	w.next, left, err = s.sweepLeftovers(elementSection, w.next)
	owed := w.owed.Add(-leftoversPerStep)
	if owed < 0 || w.next == nil {
		w.owed.Add(-owed)
	}
	return w.next != nil && (owed > 0 || left >= worthAnotherStep), err
}
