// Package logqueue keeps a server running while its log is not being read.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 1 << 20
	syncPatience   = time.Second
)

// Queue is a writer that never waits and never fails. Each write is a line. Those that
// find no room are dropped, and a later line counts them.
type Queue struct {
	out io.Writer

	mu      sync.Mutex
	queued  []byte
	dropped int
	drained chan struct{} // Nil unless a goroutine is writing.
}

// New returns a queue in front of out.
func New(out io.Writer) *Queue { return &Queue{out: out} }

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped > 0 || len(q.queued) >= maxQueuedBytes {
		q.dropped++
	} else {
		q.queued = append(q.queued, line...)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for lines := q.take(); lines != nil; lines = q.take() {
		_, _ = q.out.Write(lines) // There is nowhere to report this.
	}
}

// take returns what is queued, or else nil, which ends the draining.
func (q *Queue) take() (lines []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if lines, q.queued = q.queued, nil; q.dropped > 0 {
		lines = fmt.Appendf(lines, "time=%s level=WARN msg=\"the log was not being read\" dropped_lines=%d\n", time.Now().Format(time.RFC3339Nano), q.dropped)
		q.dropped = 0
	}
	if lines == nil {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

// Sync gives the queued lines a moment to get out, before the program ends.
func (q *Queue) Sync() error {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(syncPatience):
		}
	}
	return nil
}
