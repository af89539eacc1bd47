package poll

import (
	"runtime"
	"sync"
)

const (
	maxIdleWorkers = 128
	// yieldEvery is how many jobs a worker runs before other goroutines get a turn.
	yieldEvery = 32
)

// workers runs jobs in order, on as few goroutines as it can. While any job waits, one worker is on its way
// to the queue. So jobs that do not block share one warm stack, and one that does block holds up no other.
type workers struct {
	mu     sync.Mutex
	queue  []func() // Those from next on have not begun.
	next   int
	coming bool            // A worker is on its way.
	idle   []chan struct{} // Each wakes one. The last has the warmest stack.
}

var pool workers

// Go runs a job behind the connections that are ready now. It may block.
func Go(job func()) { pool.add(job) }

// AfterTurn runs a job once every connection that is ready now has begun its work, so that one
// request to another node can serve them all. If none waits, the caller runs it.
func AfterTurn(job func()) { pool.afterTurn(job) }

// ExtendTurn lets the goroutines that can run do so, and adds the connections that have become ready meanwhile to the turn.
func ExtendTurn() {
	runtime.Gosched()
	lookAgain()
}

// AwaitTurn lets the connections that are ready now begin their work, unless they are very many.
func AwaitTurn() {
	ExtendTurn()
	runtime.Gosched()
}

func (w *workers) afterTurn(job func()) {
	w.mu.Lock()
	waiting := w.next < len(w.queue)
	if w.mu.Unlock(); waiting {
		w.add(job)
	} else {
		job()
	}
}

func (w *workers) add(jobs ...func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next > len(w.queue)/2 {
		left := copy(w.queue, w.queue[w.next:])
		clear(w.queue[left:])
		w.queue, w.next = w.queue[:left], 0
	}
	w.queue = append(w.queue, jobs...)
	w.summon()
}

// summon needs mu.
func (w *workers) summon() {
	if w.coming || w.next == len(w.queue) {
		return
	}
	w.coming = true
	if last := len(w.idle) - 1; last >= 0 {
		w.idle[last] <- struct{}{}
		w.idle = w.idle[:last]
	} else {
		go w.work()
	}
}

func (w *workers) work() {
	for wake := make(chan struct{}, 1); ; <-wake {
		w.mu.Lock()
		w.coming = false
		for done := 1; w.next < len(w.queue); done++ {
			job := w.queue[w.next]
			w.queue[w.next] = nil
			w.next++
			w.summon()
			w.mu.Unlock()
			if job(); done%yieldEvery == 0 {
				runtime.Gosched()
			}
			w.mu.Lock()
		}
		if len(w.idle) == maxIdleWorkers {
			w.mu.Unlock()
			return
		}
		w.idle = append(w.idle, wake)
		w.mu.Unlock()
	}
}
