package state

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// flusher decides when tables are written out. All copies of a shard get the
// same writes, so each draws its own delay and size, or they would flush as one.
type flusher struct {
	mu sync.Mutex // Held by whoever changes the disk: a flush, an install or Close.

	unflushed    atomic.Int64 // Bytes in active and frozen tables.
	threshold    atomic.Int64
	nextForScans atomic.Int64  // A shard.Instant. See flushForScans.
	dirtied      chan struct{} // There is something to flush.
	urgent       chan struct{} // It should not wait.
	stop         <-chan struct{}
	cancel       context.CancelFunc // Closes stop.
	running      sync.WaitGroup
}

// jitter returns a random amount from half of n up to n.
func jitter[N ~int64](n N) N { return n/2 + rand.N(n/2) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (f *flusher) grew(bytes int64) {
	if bytes == 0 {
		return
	}
	total, threshold := f.unflushed.Add(bytes), f.threshold.Load()
	if total == bytes {
		signal(f.dirtied)
	}
	if total >= threshold && total-bytes < threshold {
		signal(f.urgent)
	}
}

func (s *Store) startFlusher() {
	f := &s.flusher
	f.dirtied, f.urgent = make(chan struct{}, 1), make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(context.Background())
	f.stop, f.cancel = ctx.Done(), cancel
	f.threshold.Store(jitter(s.opts.share(flushShare)))
	// Damage and failed writes reach the owner by themselves. After any other error, compactions come in their own time.
	f.running.Go(func() { _ = s.disk.relieve(ctx) })
	f.running.Go(func() { s.bridgeGaps(ctx) })
	s.elementSweep.due = make(chan struct{}, 1)
	f.running.Go(func() { s.keepSweeping(ctx) })
	f.running.Go(func() {
		s.disk.measure()
		// A flush that fails has told the owner, and no later one could succeed.
		for f.wait() && s.disk.awaitCompactions(f.stop) && s.Flush() == nil {
			signal(s.elementSweep.due)
			s.disk.measure()
			f.threshold.Store(jitter(s.opts.share(flushShare)))
		}
	})
}

// wait returns when a flush is due, or false when the store closes. No timer
// runs while there is nothing to flush.
func (f *flusher) wait() bool {
	var due <-chan time.Time
	for f.unflushed.Load() < f.threshold.Load() {
		if due == nil && f.unflushed.Load() > 0 {
			due = time.After(jitter(maxFlushDelay))
		}
		select {
		case <-f.dirtied:
		case <-f.urgent:
			return true
		case <-due:
			return true
		case <-f.stop:
			return false
		}
	}
	select {
	case <-f.stop:
		return false
	case <-f.urgent:
	default:
	}
	return true
}

func (s *Store) stopFlusher() {
	s.flusher.cancel()
	s.flusher.running.Wait()
}

// FlushSoon starts a flush of all that is applied, and does not wait for it.
func (s *Store) FlushSoon() { signal(s.flusher.urgent) }

// Flush makes all that is applied durable, and waits for it.
func (s *Store) Flush() error { return s.flush(s.allShards()) }

// Backlogged reports that flushes are far behind. Apply never refuses for that,
// so memory stays bounded only if the caller slows down.
func (s *Store) Backlogged() bool {
	return s.flusher.unflushed.Load() > s.opts.share(backlogShare)
}
