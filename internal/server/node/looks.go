package node

import (
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/protocol/core"
)

// looks are operators' questions to the protocol. Whichever step comes next answers them, so they wait
// for one step, however long the queue for the engine's lock is.
type looks struct {
	any     atomic.Bool // Spares most steps the mutex.
	mu      sync.Mutex
	waiting []look
}

type look struct {
	take func(*core.Core)
	done chan struct{}
}

// look returns once take has run inside a step, or the node has stopped. Callers must be few, as those of a shared are.
func (e *engine) look(take func(*core.Core)) {
	own := look{take, make(chan struct{})}
	e.looks.mu.Lock()
	e.looks.waiting = append(e.looks.waiting, own)
	e.looks.any.Store(true)
	e.looks.mu.Unlock()
	go e.step(func(*core.Core) {}) // In case no other is on its way.
	<-own.done
}

// serve ends all waits. The core is nil if the node has stopped.
func (l *looks) serve(c *core.Core) {
	if !l.any.Load() {
		return
	}
	l.mu.Lock()
	waiting := l.waiting
	l.waiting = nil
	l.any.Store(false)
	l.mu.Unlock()
	for _, look := range waiting {
		if c != nil {
			look.take(c)
		}
		close(look.done)
	}
}
