package resp

import (
	"context"
	"sync"
)

// turns lines up a node's read-then-write commands on one key, which would
// otherwise spoil each other's attempts. Correctness rests on version checks, not
// on this.
type turns struct {
	mu    sync.Mutex
	lines map[string]*line
}

type line struct {
	turn   chan struct{}
	length int
}

// take waits for key's turn, and returns the function that ends it.
func (t *turns) take(ctx context.Context, key string) (end func(), ok bool) {
	l := t.join(key)
	select {
	case l.turn <- struct{}{}:
		return func() {
			<-l.turn
			t.leave(key, l)
		}, true
	case <-ctx.Done():
		t.leave(key, l)
		return nil, false
	}
}

func (t *turns) join(key string) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.lines[key]
	if l == nil {
		l = &line{turn: make(chan struct{}, 1)}
		t.lines[key] = l
	}
	l.length++
	return l
}

func (t *turns) leave(key string, l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.length--; l.length == 0 {
		delete(t.lines, key)
	}
}
