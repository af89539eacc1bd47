package state

import "github.com/cockroachdb/pebble/v2"

// lateScheduler starts no compaction until release. Pebble's Open would start one
// that is due, as after a crash in the middle of it, and wait seconds for its end.
type lateScheduler struct {
	pebble.CompactionScheduler
	held pebble.CompactionGrantHandle // The only one that there is.
}

func newLateScheduler() *lateScheduler {
	// The default scheduler ticks ten times a second, to notice a change in the
	// allowed concurrency. Ours never changes.
	return &lateScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *lateScheduler) Register(goroutines int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutines, db)
	_, s.held = s.TrySchedule()
}

func (s *lateScheduler) release() {
	if s.held != nil {
		s.held.Done()
	}
}
