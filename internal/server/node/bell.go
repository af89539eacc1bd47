package node

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// bell wakes whoever waits for a change of something that is published. A waiter takes
// next before it looks, and the publisher rings after it has stored.
type bell struct {
	mu   sync.Mutex             // Taken only by those who wait.
	rung atomic.Pointer[signal] // Nil unless somebody waits.
}

// next returns a signal that fires at the next ring.
func (b *bell) next() *signal {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.rung.Load()
	if s == nil {
		s = newSignal()
		b.rung.Store(s)
	}
	return s
}

func (b *bell) ring() {
	if b.rung.Load() == nil {
		return
	}
	if s := b.rung.Swap(nil); s != nil {
		s.fire()
	}
}

// signal fires once. It wakes goroutines, and requests that wait without one.
type signal struct {
	fired chan struct{}

	mu       sync.Mutex
	sleepers list.List // Of *sleeper. It does not change once the signal has fired.
}

func newSignal() *signal { return &signal{fired: make(chan struct{})} }

func (s *signal) hasFired() bool {
	select {
	case <-s.fired:
		return true
	default:
		return false
	}
}

func (s *signal) fire() {
	s.mu.Lock()
	close(s.fired)
	s.mu.Unlock()
	for e := s.sleepers.Front(); e != nil; e = e.Next() {
		e.Value.(*sleeper).wake(s)
	}
}

// add returns nil if the signal has fired.
func (s *signal) add(z *sleeper) *list.Element {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasFired() {
		return nil
	}
	return s.sleepers.PushBack(z)
}

func (s *signal) remove(added *list.Element) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasFired() {
		s.sleepers.Remove(added)
	}
}
