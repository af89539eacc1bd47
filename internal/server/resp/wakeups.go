package resp

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// wakeups is the part of a flow that other goroutines touch. They wake its connection when a flight has ended,
// input has come, or a time is over.
type wakeups struct {
	mu        sync.Mutex
	finished  []*flight
	listening bool          // The connection waits in a read, and must be interrupted for news.
	news      chan struct{} // Tells one that does not.
	inputCame atomic.Bool   // Since awaitInput began.
	noteInput func()        // Sets that.
	alarm     alarm
}

// prepare comes before the flow's first command. Most connections never have one.
func (w *wakeups) prepare() {
	w.news = make(chan struct{}, 1)
	w.noteInput = func() {
		w.inputCame.Store(true)
		w.wake()
	}
}

// addFinished tells the connection that a flight has ended.
func (w *wakeups) addFinished(p *flight) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finished = append(w.finished, p)
	if w.listening {
		w.listening = false
		interruptRead(p.client.socket)
	}
	w.wake()
}

func (w *wakeups) takeFinished() (finished []*flight) {
	w.mu.Lock()
	defer w.mu.Unlock()
	finished, w.finished = w.finished, nil
	return finished
}

// setListening reports that no flight has ended unnoticed.
func (w *wakeups) setListening(on bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.listening = on && len(w.finished) == 0
	return len(w.finished) == 0
}

func (w *wakeups) wake() {
	select {
	case w.news <- struct{}{}:
	default:
	}
}

// awaitNews waits until a flight may have ended, input have come, or a time be over. Zero sets no limit.
// It reports false, without a wait, if that time is over already.
func (w *wakeups) awaitNews(until shard.Instant) bool {
	if until != 0 {
		left := until.Sub(clock.Now())
		if left <= 0 {
			return false
		}
		w.wakeBy(until, left)
	}
	<-w.news
	return true
}

// alarm is a flow's one timer. It is left to run out, since most waits end long before their time.
type alarm struct {
	timer *time.Timer
	due   atomic.Int64 // A shard.Instant, or zero once it has rung.
}

// wakeBy sees to it that there is news at a time that is some way off, or earlier.
func (w *wakeups) wakeBy(until shard.Instant, left time.Duration) {
	a := &w.alarm
	if due := shard.Instant(a.due.Load()); due != 0 && due <= until {
		return
	}
	a.due.Store(int64(until))
	if a.timer != nil {
		a.timer.Reset(left)
		return
	}
	a.timer = time.AfterFunc(left, func() {
		a.due.Store(0)
		w.wake()
	})
}
