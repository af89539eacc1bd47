package resp

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A flow stops its writes once its client seems to have given up, and has not just closed its sending half.
// That is a guess. It narrows the time in which such a write can land over one that went another way.
// The order of the writes through this gateway does not rest on it: see leavers.go.

// farewell is what a flow knows of the end of its input.
type farewell struct {
	seen    bool
	replied bool // It has written a reply since.
	listens bool // That drew no reset.
}

// judgeHangUp follows the end of a flow's input. A client that closes only its sending half, and
// still means its commands, does so right after them.
func (c *conn) judgeHangUp(err error) {
	f := &c.flow
	c.presence.ask() // A later look could not tell how soon it came.
	late := f.quiet > quietTime || clock.Now().Sub(f.queue[0].arrival) > slowPipeline
	if c.seat.hangUp(); !errors.Is(err, io.EOF) || late && !f.farewell.seen {
		c.giveUp()
	}
	f.farewell.seen = true
}

// checkPresence comes before a flow's writes start.
func (c *conn) checkPresence() {
	if c.presence.needsProbe() {
		c.probe()
	}
	if c.presence.look(); c.done || c.presence.left || c.gaveUp(c.flow.queue[0].jobs[0].at) || c.presence.hungUp && c.closedWholly() {
		c.giveUp()
	}
}

// closedWholly follows a hang-up, and reports that the client is known to read no more either.
func (c *conn) closedWholly() bool {
	f, p := &c.flow, &c.presence
	caller, _ := p.ask()
	switch end := &f.farewell; {
	case end.listens:
	case end.replied || len(c.out.Buf) > 0:
		c.flush()
		time.Sleep(hangUpWait(caller, 0))
		if _, quit := p.ask(); quit {
			return true
		}
		end.seen, end.listens = true, true
	case end.seen:
	case p.answered && caller.Silent > quietTime && caller.Unanswered >= caller.Silent:
		return true // The gateway has been too slow to see when it came. A script would have had no reply before.
	default:
		end.seen = true
	}
	return false
}

// giveUp stops the writes of a flow whose client waits no more.
func (c *conn) giveUp() {
	c.fenceAll(fence{refusal: errHungUp, end: endless})
	c.presence.left, c.flow.farewell.seen = true, true
	c.seat.stop()
}

func (p *presence) wasHalted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.halted
}

// startAgain follows a request, and reports whether to make it anew. A gateway's router repeats no write after
// a hang-up, since it cannot tell how long it has been paused (F5). But a healthy cluster refuses some attempts
// too. So one that wrote nothing gets a short time, once the cluster's clock has shown any pause to obstacle.
func (l *lane) startAgain(ctx context.Context, began shard.Instant, refusal *wire.Refusal) bool {
	p := l.client
	if l.seat == nil {
		return false
	}
	p.mu.Lock()
	halted := p.halted && !p.timedOut
	p.halted = false
	p.mu.Unlock()
	if !halted || refusal == nil || refusal == errNoRoom || refusal.Code == wire.Unknown || !passing(refusal) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, began.Add(lateWriteTime).Sub(clock.Now()))
	defer cancel()
	return clock.Sleep(ctx, restartPause) == nil && (l.checkClock == nil || l.checkClock(ctx))
}
