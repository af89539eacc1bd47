package backup

import (
	"context"
	"sync"
	"time"
)

// window bounds the bytes of the attempts that are on their way. An attempt that waits in a slow link
// misses its deadline, and still takes its time there, so sending more would only make every one late.
type window struct {
	mu      sync.Mutex
	changed sync.Cond
	extra   int // Beyond one batch.
	used    int
	repeats int // Those that wait. They go first, since their time is running.
}

func newWindow() *window {
	w := new(window)
	w.changed.L = &w.mu
	return w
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
		if fits := w.used == 0 || w.used+bytes <= batchBytes+w.extra; fits && (repeat || w.repeats == 0) {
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
		w.extra = 0
	case !confirmed:
	case took < attemptLife/3:
		w.extra += bytes
	case took < attemptLife*2/3:
		w.extra += bytes / 8
	}
	w.changed.Broadcast()
}
