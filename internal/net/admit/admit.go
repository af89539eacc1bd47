package admit

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// leastPlaces leaves room for reads that wait for the disk.
	leastPlaces = 4
	// SmallBytes of requests cost less than waiting for a turn would, and so a
	// light client never queues behind the heavy ones.
	SmallBytes = 512
	// A turn yields after this many bytes in the whole line, even if nobody waits.
	yieldBytes = 32 << 10
)

// Line gives out turns in order of arrival.
type Line struct {
	// Waited is told of each turn that did not begin at once. It may be nil.
	Waited func(time.Duration)

	places chan struct{}
	bytes  atomic.Int64 // Since a turn last yielded for that reason.
}

// NewLine returns a Line with a place for each processor.
func NewLine() *Line { return &Line{places: make(chan struct{}, max(leastPlaces, runtime.NumCPU()))} }

// Turn is one connection's place in a Line. It is for one goroutine, which must
// End it before it waits for its client or for another node. The zero Turn is in no line, and never waits.
type Turn struct {
	line         *Line
	held, yields bool
}

// Turn returns a Turn that is not held.
func (l *Line) Turn() Turn { return Turn{line: l} }

// Begin waits for a turn to work on this many bytes of requests.
func (t *Turn) Begin(bytes int) {
	if bytes <= SmallBytes || t.line == nil || t.TryBegin(bytes) {
		return
	}
	t.yields = true
	t.line.await()
	t.hold(bytes)
}

// TryBegin is Begin if that needs no wait, and reports whether the turn is held.
func (t *Turn) TryBegin(bytes int) bool {
	if t.held || t.line == nil {
		return t.held
	}
	select {
	case t.line.places <- struct{}{}:
		t.hold(bytes)
	default:
	}
	return t.held
}

func (t *Turn) hold(bytes int) {
	if t.held = true; t.line.bytes.Add(int64(bytes)) >= yieldBytes {
		t.line.bytes.Store(0)
		t.yields = true
	}
}

func (l *Line) await() {
	asked := time.Now()
	l.places <- struct{}{}
	if l.Waited != nil {
		l.Waited(time.Since(asked))
	}
}

// Held reports whether the turn has begun.
func (t *Turn) Held() bool { return t.held }

// End gives up the turn, if it is held.
func (t *Turn) End() {
	if !t.held {
		return
	}
	if t.yields {
		// It yields with its place still held. Otherwise no more places would ever be
		// taken than there are threads, and the line would form in the scheduler.
		runtime.Gosched()
	}
	<-t.line.places
	t.held, t.yields = false, false
}
