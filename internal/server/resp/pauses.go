package resp

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// pauses notices when the whole node has stood still. A connection cannot, since it may
// rightly be waiting for a slow client at the time.
type pauses struct {
	hidden func() (foundAt, suspectAt shard.Instant) // Options.HiddenPauses.

	mu             sync.Mutex // For changes.
	beatAt, wokeAt atomic.Int64
	stalledAt      atomic.Int64 // The end of the last gap that could outlast a short timeout.
}

// watch also keeps the dates of input near, if clients use TLS.
func (p *pauses) watch(ctx context.Context, secure bool) {
	for clock.Doze(ctx, pulsePeriod*3/4, pulsePeriod*11/10) == nil {
		if p.beat(); secure {
			poll.Sweep()
		}
	}
}

func (p *pauses) beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := clock.Now()
	if p.overdue(now) {
		p.wokeAt.Store(int64(now))
	}
	if last := shard.Instant(p.beatAt.Load()); last != 0 && now.Sub(last) > quietTime {
		p.stalledAt.Store(int64(now))
	}
	p.beatAt.Store(int64(now))
}

func (p *pauses) stalledSince(t shard.Instant) bool {
	if clock.Now().Sub(shard.Instant(p.beatAt.Load())) > quietTime { // The caller woke before watch did.
		p.beat()
	}
	return shard.Instant(p.stalledAt.Load()) > t
}

func (p *pauses) overdue(now shard.Instant) bool {
	last := shard.Instant(p.beatAt.Load())
	return last != 0 && now.Sub(last) > longGap
}

// latest returns when the last pause ended or came to light, or zero. The second result also
// counts those that are only suspected.
func (p *pauses) latest() (certain, possible shard.Instant) {
	if p.overdue(clock.Now()) { // The caller woke before watch did.
		p.beat()
	}
	wokeAt := shard.Instant(p.wokeAt.Load())
	if p.hidden == nil {
		return wokeAt, wokeAt
	}
	foundAt, suspectAt := p.hidden()
	return max(wokeAt, foundAt), max(wokeAt, foundAt, suspectAt)
}
