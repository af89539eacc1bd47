package node

import "sync"

// bell wakes whoever waits for a change of something that is published. A waiter takes
// next before it looks, and the publisher rings after it has stored.
type bell struct {
	mu   sync.Mutex
	rung chan struct{} // Nil unless somebody waits.
}

// next returns a channel that is closed at the next ring.
func (b *bell) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}
