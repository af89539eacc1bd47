package backup

import (
	"context"
	"sync"
	"time"
)

const (
	// minWindow takes a tenth of an attempt's life at half a megabit a second.
	minWindow = 16 << 10
	// maxWindow can be sent twice within a batch's minute, if the link falls to 0.7 Mbit/s.
	maxWindow = 2 << 20
)

// window bounds the bytes of the attempts that are on their way. An attempt that waits in a slow link
// misses its deadline, and still takes its time there, so sending more would only make every one late.
type window struct {
	mu      sync.Mutex
	changed sync.Cond
	size    int
	limit   int
	used    int
	repeats int // Those that wait. They go first, since their time is running.
}

func newWindow() *window {
	w := &window{size: batchBytes, limit: maxWindow}
	w.changed.L = &w.mu
	return w
}

// allow lets the window grow beyond maxWindow, for a job that needs the speed and can be resumed.
func (w *window) allow(limit int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.limit = limit
}

// enter waits until an attempt of this size may be sent. One that fits no window goes alone.
func (w *window) enter(ctx context.Context, bytes int, repeat bool) error {
	defer context.AfterFunc(ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.changed.Broadcast()
	})()
	w.mu.Lock()
	defer w.mu.Unlock()
	if repeat {
		w.repeats++
		defer func() { w.repeats--; w.changed.Broadcast() }()
	}
	for ctx.Err() == nil {
		if fits := w.used == 0 || w.used+bytes <= w.size; fits && (repeat || w.repeats == 0) {
			w.used += bytes
			return nil
		}
		w.changed.Wait()
	}
	return ctx.Err()
}

// leave ends an attempt. The window doubles with each round trip while there is much time to spare.
func (w *window) leave(bytes int, took time.Duration, confirmed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch w.used -= bytes; {
	case took >= attemptLife:
		w.size = max(minWindow, min(w.size, w.used)/2)
	case !confirmed:
	case took < attemptLife/3:
		w.size = min(w.limit, w.size+bytes)
	case took < attemptLife*2/3:
		w.size = min(w.limit, w.size+bytes/8)
	}
	w.changed.Broadcast()
}
