package route

import (
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// A caller is taken to wait for each answer after loneAfter writes in a row that looked so.
	loneAfter = 3
	// A write that takes longer than quickWrite loses little by a primary's gap between batches.
	quickWrite = 6 * time.Millisecond
)

// loneWriter notices that all of a router's writes are one caller's, who sends each as soon as the last is answered.
// A primary cannot see that among other clients' writes, and would keep each waiting for company. So they are marked as urgent.
// It changes under the router's lock.
type loneWriter struct {
	open     int
	inARow   int
	backBy   shard.Instant // Such a caller's next write comes before this.
	detected atomic.Bool
}

// count takes a write that begins, or with a negative change one that has ended.
func (l *loneWriter) count(c *call, change int32, now func() shard.Instant) {
	l.open += int(change)
	switch {
	case change > 0:
		l.began(c.began)
	case l.open == 0:
		l.ended(c.began, now())
	}
}

func (l *loneWriter) began(now shard.Instant) {
	l.inARow++
	if l.open > 1 || now > l.backBy {
		l.inARow = 0
	}
	if lone := l.inARow >= loneAfter; lone != l.detected.Load() {
		l.detected.Store(lone)
	}
}

func (l *loneWriter) ended(began, now shard.Instant) {
	l.backBy = 0
	if took := now.Sub(began); took < quickWrite {
		l.backBy = now.Add(took / 2)
	}
}
