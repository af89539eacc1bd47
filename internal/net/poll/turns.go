package poll

import (
	"runtime"
	"sync"
)

// leastShare is the fewest connections that are worth a turn on another processor.
const leastShare = 8

// Turns serves the ready connections of one kind together, so that they share what a turn does once: a look at
// the feed, a ping, a buffer. It runs on as many processors as have work. A turn may block, and the next then begins without it.
type Turns[C any] struct {
	most  int
	serve func(ready []C)
	job   func()

	mu     sync.Mutex
	ready  []C
	queued bool // A job is on its way to ready.
	spare  [][]C
}

// NewTurns returns Turns that give serve up to most connections at a time. The slice lasts until serve returns.
func NewTurns[C any](most int, serve func(ready []C)) *Turns[C] {
	t := &Turns[C]{most: most, serve: serve}
	t.job = t.run
	return t
}

// Add puts a connection in the next turn. It does not block.
func (t *Turns[C]) Add(c C) {
	t.mu.Lock()
	t.ready = append(t.ready, c)
	queued := t.queued
	t.queued = true
	t.mu.Unlock()
	if !queued {
		Go(t.job)
	}
}

func (t *Turns[C]) run() {
	turn, more := t.take()
	if more {
		Go(t.job)
	}
	t.serve(turn)
	clear(turn)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.spare) < maxIdleWorkers {
		t.spare = append(t.spare, turn[:0])
	}
}

// take returns one processor's share of the ready connections, and reports whether it has left any.
func (t *Turns[C]) take() (turn []C, more bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if last := len(t.spare) - 1; last >= 0 {
		turn, t.spare = t.spare[last], t.spare[:last]
	}
	n := min(len(t.ready), t.most)
	if n >= 2*leastShare {
		n = min(n, max(leastShare, len(t.ready)/runtime.GOMAXPROCS(0)))
	}
	turn = append(turn, t.ready[:n]...)
	left := copy(t.ready, t.ready[n:])
	clear(t.ready[left:])
	t.ready, t.queued = t.ready[:left], left > 0
	return turn, t.queued
}
