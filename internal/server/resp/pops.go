package resp

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Once a blocking pop has committed, its reply is the only copy of the value. So a server gives up no such reply
// while the client is connected, and does not stop just after it has sent one. See journal/popped-values.md.

const (
	// settlePause lies between two questions about a pop, in case they are refused at once.
	settlePause = 100 * time.Millisecond
	// recordTime is how long a stopping server goes on after its last pop. A worker needs it to record its job, on any connection.
	recordTime = 500 * time.Millisecond
	// popsStopShare is the part of a stop that may go to pops.
	popsStopShare = 6
	popsLook      = 10 * time.Millisecond
)

var errNeverLogged = wire.Refuse(wire.Unavailable, "the write did not reach its shard's log, and never will")

func holdsPop(jobs []*job) bool {
	return slices.ContainsFunc(jobs, func(j *job) bool { return j.step.blockingPop })
}

// connected reports that a blocked client can still be answered. Any hang-up ends its wait, as in Redis.
func (l *lane) connected() bool {
	return !link.CallerOf(l.client.socket).Gone && !link.ClosedHere(l.client.socket)
}

// settlePop follows a write with the blocking pops of some lanes, which was sent at a time and whose id is still open.
// If that ended UNKNOWN, it asks for the outcome for as long as one of their clients is connected.
func settlePop(lanes []*lane, w shard.Write, sentAt shard.Instant, ended result) result {
	l := lanes[0]
	for ended.refusal != nil && ended.refusal.Code == wire.Unknown && slices.ContainsFunc(lanes, (*lane).connected) {
		ctx, cancel := context.WithTimeout(l.ctx, l.timeout)
		found, barred := l.settleWrite(ctx, w, ended)
		cancel()
		switch {
		case barred && clock.Now().Sub(sentAt) > markLife: // The shard may have forgotten the id.
			return ended
		case barred:
			return result{refusal: errNeverLogged}
		case found.position != 0:
			return found
		case clock.Sleep(l.ctx, settlePause) != nil:
			return ended
		}
	}
	return ended
}

// popGate ends a server's blocking pops some time before its other commands.
type popGate struct {
	shut     atomic.Bool
	underWay atomic.Int32
	lastAt   atomic.Int64 // The Instant at which a client was last given a value.
}

// enter reports whether a pop may start. If so, leave must follow.
func (g *popGate) enter() bool {
	g.underWay.Add(1)
	if g.shut.Load() {
		g.underWay.Add(-1)
		return false
	}
	return true
}

func (g *popGate) leave(popped bool) {
	if popped {
		g.lastAt.Store(int64(clock.Now()))
	}
	g.underWay.Add(-1)
}

// shutAndWait returns once every client has had recordTime for its last value, or after limit.
func (g *popGate) shutAndWait(limit time.Duration) {
	g.shut.Store(true)
	for end := clock.Now().Add(limit); clock.Now() < end && !g.quiet(); {
		time.Sleep(popsLook)
	}
}

func (g *popGate) quiet() bool {
	if g.underWay.Load() > 0 {
		return false
	}
	last := shard.Instant(g.lastAt.Load())
	return last == 0 || clock.Now().Sub(last) >= recordTime
}
