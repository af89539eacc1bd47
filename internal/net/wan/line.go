package wan

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

const (
	packetBytes = 1448
	// windowBytes bounds the bytes in flight one way, as TCP's window would.
	windowBytes = 4 << 20
	// maxSegments bounds the bookkeeping for a stream of tiny writes.
	maxSegments = 1 << 14
)

type path struct {
	roundTrip, jitter time.Duration
	loss              float64 // The chance that one packet is lost.
}

// stall draws the delay that losses add to one packet. A retransmission takes a
// round trip, and may be lost too.
func (p path) stall() (d time.Duration) {
	for rand.Float64() < p.loss {
		d += p.roundTrip
	}
	return d
}

func (p path) oneWay() time.Duration { return (p.roundTrip + rand.N(p.jitter+1)) / 2 }

type segment struct {
	data []byte
	due  time.Time
}

// waiter is one end of a line. It sleeps until it is signalled, its alarm rings
// or its deadline passes.
type waiter struct {
	sync.Cond
	deadline time.Time
	alarm    *time.Timer
}

// wakeAt sets the alarm for t or the deadline, whichever is first. A zero time
// means never.
func (w *waiter) wakeAt(t time.Time) {
	if t.IsZero() || !w.deadline.IsZero() && w.deadline.Before(t) {
		t = w.deadline
	}
	switch {
	case t.IsZero():
	case w.alarm == nil:
		w.alarm = time.AfterFunc(time.Until(t), func() {
			w.L.Lock()
			defer w.L.Unlock()
			w.Broadcast()
		})
	default:
		w.alarm.Reset(time.Until(t))
	}
}

func (w *waiter) expired() bool { return !w.deadline.IsZero() && !time.Now().Before(w.deadline) }

// line is one direction of a long link: a bounded queue that releases bytes in
// order, each no sooner than it is due.
type line struct {
	path
	writing sync.Mutex // Keeps each Write whole.

	mu             sync.Mutex
	reader, writer waiter
	queue          []segment
	size           int
	readErr        error     // What the reader gets once the queue is empty,
	endsAt         time.Time // and from when.
	writeErr       error
	finished       bool
}

func newLine(p path) *line {
	l := &line{path: p}
	l.reader.L, l.writer.L = &l.mu, &l.mu
	return l
}

func (l *line) Write(p []byte) (n int, err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.writeErr == nil {
		if l.writer.expired() {
			return n, os.ErrDeadlineExceeded
		}
		if n += l.push(p[n:]); n == len(p) {
			return n, nil
		}
		l.writer.wakeAt(time.Time{})
		l.writer.Wait()
	}
	return n, l.writeErr
}

func (l *line) tryWrite(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writeErr != nil {
		return 0, l.writeErr
	}
	return l.push(p), nil
}

// push queues what fits of p, split where a packet is lost.
func (l *line) push(p []byte) int {
	n := min(len(p), windowBytes-l.size)
	if n == 0 || len(l.queue) >= maxSegments {
		return 0
	}
	p = bytes.Clone(p[:n])
	arrival := time.Now().Add(l.oneWay())
	start, due := 0, arrival
	for at := 0; at < n; at += packetBytes {
		if late := arrival.Add(l.stall()); late.After(due) {
			if at > start {
				l.queue = append(l.queue, segment{p[start:at], due})
			}
			start, due = at, late
		}
	}
	l.queue = append(l.queue, segment{p[start:], due})
	if l.size == 0 {
		l.reader.wakeAt(l.queue[0].due) // Waking it now would only send it back to sleep.
	}
	l.size += n
	return n
}

// Read waits for bytes that are due, and returns all of them that fit.
func (l *line) Read(p []byte) (n int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.awaitDue(); err != nil {
		return 0, err
	}
	for now := time.Now(); n < len(p) && len(l.queue) > 0 && !l.queue[0].due.After(now); {
		n += copy(p[n:], l.pop(len(p)-n))
	}
	return n, nil
}

// take is Read without a buffer.
func (l *line) take(limit int) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.awaitDue(); err != nil {
		return nil, err
	}
	return l.pop(limit), nil
}

func (l *line) pop(limit int) []byte {
	head := &l.queue[0]
	data := head.data[:min(limit, len(head.data))]
	if head.data = head.data[len(data):]; len(head.data) == 0 {
		*head = segment{}
		l.queue = l.queue[1:]
	}
	l.size -= len(data)
	l.writer.Broadcast()
	return data
}

func (l *line) awaitDue() error {
	for !l.reader.expired() {
		var next time.Time
		switch now := time.Now(); {
		case len(l.queue) > 0:
			if next = l.queue[0].due; !next.After(now) {
				return nil
			}
		case l.readErr != nil:
			if next = l.endsAt; !next.After(now) {
				return l.readErr
			}
		}
		l.reader.wakeAt(next)
		l.reader.Wait()
	}
	return os.ErrDeadlineExceeded
}

// finish ends the line from the writer's side. The end travels as bytes do.
func (l *line) finish(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.finished = true; l.writeErr == nil {
		l.readErr, l.writeErr, l.endsAt = err, err, time.Now().Add(l.oneWay())
	}
	l.reader.Broadcast()
	l.writer.Broadcast()
}

// abort ends the line from the reader's side, and drops what is in flight.
func (l *line) abort(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue, l.size, l.readErr, l.writeErr, l.endsAt = nil, 0, err, err, time.Time{}
	l.reader.Broadcast()
	l.writer.Broadcast()
}

func (l *line) awaitFinish() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.finished {
		l.reader.Wait()
	}
}

func (l *line) setDeadline(w *waiter, t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w.deadline = t
	w.Broadcast()
}
