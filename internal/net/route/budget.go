package route

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// Hedges and retries may add this share to a client's load, so that overload
	// cannot feed on itself.
	retryShare = 0.1
	// The balance drifts toward idleRetries over budgetLife. So it holds about a second
	// of the client's own calls, and a thin client saves up nothing.
	idleRetries = 20
	// Extra attempts may open extraDials connections at once, and one in each extraDialGap.
	extraDials = 2

	maxOverloads = 3 // Refusals for overload that end a call.
)

// budget is a token bucket for extra attempts, filled by first attempts.
type budget struct {
	tokens  float64
	settled shard.Instant
	dialled shard.Instant // The time that extra dials have used up.
}

func newBudget(now shard.Instant) budget { return budget{tokens: idleRetries, settled: now} }

func (b *budget) earn(now shard.Instant) {
	b.settle(now)
	b.tokens += retryShare
}

func (b *budget) settle(now shard.Instant) {
	if elapsed := now.Sub(b.settled); elapsed >= maxPause {
		b.tokens = idleRetries + (b.tokens-idleRetries)*math.Exp(-elapsed.Seconds()/budgetLife.Seconds())
		b.settled = now
	}
}

// has reports that a token could be spent, and leave as many as reserve.
func (b *budget) has(reserve int, now shard.Instant) bool {
	b.settle(now)
	return b.tokens >= float64(1+reserve)
}

// spend takes a token, if there is one.
func (b *budget) spend(now shard.Instant) bool {
	if !b.has(0, now) {
		return false
	}
	b.tokens--
	return true
}

// mayDial reports that an extra attempt on p needs no new connection, or may have one. A
// handshake costs a node as much as a hundred reads.
func (r *Router) mayDial(p *peer, now shard.Instant) bool {
	b := &r.budget
	if p.conn != nil {
		return true
	}
	// A client has a share for each group, as it has a reader for each.
	gap, saved := extraDialGap, extraDials*extraDialGap
	if r.crowded(now) {
		gap, saved = crowdedDialGap, crowdedDialGap
	}
	next := max(b.dialled, now.Add(-saved)).Add(gap / time.Duration(len(r.groups)))
	if next <= now {
		b.dialled = next
	}
	return next <= now
}

// backOff handles a refusal for overload. A write that may have committed cannot be shed any more,
// and its caller could only repeat it. So it goes on, at a slow pace.
func (r *Router) backOff(c *call, now shard.Instant) {
	c.overloads = min(c.overloads+1, maxOverloads)
	wait := max(c.last.Wait, overloadPause<<c.overloads)
	flooded := r.noteOverload(c, now)
	if c.verb == wire.Change && c.unsure && !r.opts.Forwarder {
		wait, c.setBack = max(wait, troubledAfter), true
	} else if flooded || c.overloads >= maxOverloads || !r.budget.spend(now) {
		c.last.Wait = wait
		r.fail(c, c.last)
		return
	}
	c.paid = true
	r.schedule(c, nextBeat(wait, now.Add(wait/2), r.phase), now)
}

// pause makes c wait, twice as long each time up to maxPause.
func (r *Router) pause(c *call, first time.Duration, now shard.Instant) {
	const maxDoublings = 10
	length := min(first<<min(c.pauses, maxDoublings), maxPause)
	if c.verb != wire.Change && c.waiting() > 0 { // Its answer will wake it, and a backlog must not cost more than its answers.
		length = max(length, min(time.Duration(r.openReads)*pauseForEach, maxDoze))
	}
	r.schedule(c, now.Add(jitter(length)), now)
	c.pauses++
}

// jitter returns a time from half of d to d.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2) }
