package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// maxSharedStep bounds the operations of one step, but for the last input's.
	maxSharedStep = 2 * maxBatch
	// Peers' frames count as one operation for each peerBytesPerOp.
	peerBytesPerOp = 1 << 10
)

// sharedSteps gives many inputs one place among those who wait for the engine. The first in line takes the step for
// those behind it. Clients have one such line and peers another, so each waits for about two steps however many there
// are of the other, and the node does more for each step the further it falls behind.
type sharedSteps struct {
	mu        sync.Mutex
	waiting   []*sharedInput // Those at the front stay until their step has ended.
	longSince atomic.Int64   // When the first of them joined, if they are more than one step takes. Otherwise zero.
}

type sharedInput struct {
	give     func(*core.Core) (ops int)
	joinedAt shard.Instant
	from     shard.Instant // Its step must not have begun before this.
	leads    chan bool     // Ends its wait.
}

var sharedInputs = sync.Pool{New: func() any { return &sharedInput{leads: make(chan bool, 1)} }}

// stepForClient is step, for whatever any number of clients may want at once.
func (e *engine) stepForClient(input func(*core.Core)) {
	e.shareStep(clock.Now(), func(c *core.Core) int { input(c); return 1 })
}

// shareStep returns once a client's input has had its step, or the node has stopped.
func (e *engine) shareStep(from shard.Instant, give func(*core.Core) (ops int)) {
	e.pullFeed()
	e.share(&e.clients, forClients, sharedInput{give: give, joinedAt: clock.Now(), from: from})
}

// stepForPeer is shareStep for a peer's frames.
func (e *engine) stepForPeer(give func(*core.Core) (ops int)) {
	e.pullFeed() // That delivers frames too, so it must not wait behind this input.
	now := clock.Now()
	e.share(&e.peers, forPeers, sharedInput{give: give, joinedAt: now, from: now})
}

func (e *engine) share(line *sharedSteps, cause stepCause, input sharedInput) {
	own := sharedInputs.Get().(*sharedInput)
	input.leads = own.leads
	*own = input
	if line.join(own) || <-own.leads {
		served := 1
		e.lock()
		left, _ := e.run(cause, func(c *core.Core) { served = line.serve(c, e.beganAt) })
		line.leave(served)
		e.follow(left)
	}
	own.give = nil
	sharedInputs.Put(own)
}

func (l *sharedSteps) join(input *sharedInput) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, input)
	l.noteLength()
	return len(l.waiting) == 1
}

// serve gives a step the first input, and those behind it that fit.
func (l *sharedSteps) serve(c *core.Core, beganAt shard.Instant) (served int) {
	l.mu.Lock()
	waiting := l.waiting
	l.mu.Unlock()
	for ops := 0; served == 0 || served < len(waiting) && ops < maxSharedStep && waiting[served].from <= beganAt; served++ {
		ops += waiting[served].give(c)
	}
	return served
}

// leave lets those that were served go on, and the next one lead.
func (l *sharedSteps) leave(served int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, input := range l.waiting[1:served] {
		input.leads <- false
	}
	l.waiting = slices.Delete(l.waiting, 0, served)
	l.noteLength()
	if len(l.waiting) > 0 {
		l.waiting[0].leads <- true
	}
}

// longerThan reports that the line holds more than its next step can take, and that its first input has waited for this long.
func (l *sharedSteps) longerThan(wait time.Duration, now shard.Instant) bool {
	since := shard.Instant(l.longSince.Load())
	return since != 0 && now.Sub(since) > wait
}

func (l *sharedSteps) noteLength() {
	if len(l.waiting) > maxSharedStep {
		l.longSince.Store(int64(l.waiting[0].joinedAt))
	} else if l.longSince.Load() != 0 {
		l.longSince.Store(0)
	}
}
