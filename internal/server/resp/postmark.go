package resp

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A client that gives a write up sends its next one later than its server last saw it waiting.
// So each write yields to those that were sent after that moment (W5). See journal/postmarks.md.

// author is the client or the clients of a write. Its methods are those of a route.Plan.
type author interface {
	waits() bool
	postmark(grace time.Duration) shard.Postmark
	clockStopped()
}

// clockStopped takes any hang-up for a timeout, since nothing can tell how long after its command it came.
func (l *lane) clockStopped() {
	p := l.client
	caller, _ := p.ask()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timedOut = p.timedOut || caller.Gone
}

func (l *lane) postmark(grace time.Duration) shard.Postmark {
	p, now := l.client, clock.Now()
	quit := p.quitMeanwhile()
	p.mu.Lock()
	defer p.mu.Unlock()
	if quit || p.unclear { // Its own writes must not bar each other.
		return shard.Postmark{Sent: max(p.heardAt.Add(-quietTime), p.postedAt), Yields: max(p.heardAt, p.yieldsAt)}
	}
	p.postedAt, p.yieldsAt = now, now.Add(grace)
	return shard.Postmark{Sent: now, Yields: p.yieldsAt}
}

// beginShare reports whether a write may take the postmark of a shared entry, and if so notes its time.
func (p *presence) beginShare() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.unclear {
		p.postedAt = clock.Now()
	}
	return !p.unclear
}

// mayHaveLeft reports that a hang-up was seen whose meaning is unknown. Such a client's writes share no entry.
func (p *presence) mayHaveLeft() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unclear
}

// waits is false once any of its clients may have left.
func (w *pooledWrite) waits() bool {
	w.deserted = w.deserted || slices.ContainsFunc(w.lanes, func(l *lane) bool { return !l.waits() || l.client.mayHaveLeft() })
	return !w.deserted
}

func (w *pooledWrite) clockStopped() {
	for _, l := range w.lanes {
		l.clockStopped()
	}
}

// postmark goes at first by the earliest look at a client. Before a later one counts, waits looks at them all.
func (w *pooledWrite) postmark(grace time.Duration) shard.Postmark {
	now := clock.Now()
	seen := cmp.Or(w.openedAt, now)
	w.openedAt = 0
	return shard.Postmark{Sent: now, Yields: seen.Add(grace)}
}
