package poll

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A node that mostly sleeps pays for each goroutine and each function that a wake-up touches. So while few sockets are
// ready, the watcher of the brisk set serves those that allow it by itself. That work should never wait. If it
// does all the same, as behind a step that is stuck, another watcher takes over, so the other connections go on.

const (
	// fewReady sockets are not worth a second processor.
	fewReady = 8
	// A watcher is replaced once one call has lasted for one or two stuckAfter.
	stuckAfter = 50 * time.Millisecond
)

// duty is the work that the watcher of the brisk set does by itself.
type duty struct {
	calls   atomic.Uint64 // Odd during a call. Whoever ends one, by adding to this, has the watch.
	guarded atomic.Bool   // A goroutine runs guard.
}

// watchBrisk returns once it has been replaced. fd is its own descriptor of the set.
func (l *loop) watchBrisk(fd int) {
	file := os.NewFile(uintptr(fd), "poll")
	defer file.Close()
	raw, err := file.SyscallConn()
	mustWork(err)
	w := watcher{loop: l, set: l.brisk, serves: true}
	mustWork(raw.Read(func(uintptr) bool {
		w.look()
		return !w.serveAtOnce()
	}))
}

// serveAtOnce does the work that look has kept, and reports whether this is still the watcher.
func (w *watcher) serveAtOnce() (watching bool) {
	if len(w.kept) == 0 {
		return true
	}
	call := w.duty.calls.Add(1)
	if !w.duty.guarded.Load() && w.duty.guarded.CompareAndSwap(false, true) {
		go w.guard()
	}
	for _, serve := range w.kept {
		serve()
	}
	clear(w.kept)
	w.kept = w.kept[:0]
	return w.duty.calls.CompareAndSwap(call, call+1)
}

// guard replaces a watcher that is stuck. It ends once no more calls are made.
func (l *loop) guard() {
	d := &l.duty
	for last := uint64(0); ; {
		calls := d.calls.Load()
		switch {
		case calls != last:
		case calls%2 == 1:
			l.replaceWatcher(calls)
		default:
			d.guarded.Store(false)
			if d.calls.Load() == calls || !d.guarded.CompareAndSwap(false, true) {
				return
			}
		}
		last = calls
		_ = clock.Doze(context.Background(), stuckAfter*3/4, 2*stuckAfter)
	}
}

// replaceWatcher does nothing if the process is out of descriptors, or if the call has ended.
func (l *loop) replaceWatcher(call uint64) {
	fd, err := unix.FcntlInt(uintptr(l.brisk), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	if l.duty.calls.CompareAndSwap(call, call+1) {
		go l.watchBrisk(fd)
	} else {
		_ = unix.Close(fd)
	}
}
