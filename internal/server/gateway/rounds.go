package gateway

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A lone request costs a gateway mostly its two system calls, so to refuse it would save almost nothing. A busy gateway
// therefore works in rounds. Each Go client with input gets a turn for all that it has sent, and the answers leave after
// the last turn. The longer a round takes, the more requests share each system call. Only when that is not enough does
// the gateway refuse, which then costs it next to nothing. See journal/gateway-overload.md.

const (
	// longRound is how long a round may serve everything. A request waits for up to three rounds,
	// which must stay under the half second after which a client turns to another gateway.
	longRound = 100 * time.Millisecond
	// A burst is served late and not refused, until long rounds have taken toleratedStrain. One
	// round counts for at most maxStrainOfRound, since it may have been a pause.
	toleratedStrain  = time.Second
	maxStrainOfRound = toleratedStrain * 3 / 4
	// yieldEvery is long enough for the turns to fill frames to the nodes.
	yieldEvery = 2 * time.Millisecond
	// leastTurns at once keep one large frame from holding up the other clients.
	leastTurns = 4
)

// rounds gives clients their turns, in order of arrival.
type rounds struct {
	finish  func()        // Ends each round.
	turns   chan struct{} // Has an element for each turn in progress.
	waiting atomic.Int32  // For a turn.
	began   atomic.Int64  // The shard.Instant of the open round, or zero.
	yielded atomic.Int64  // The shard.Instant at which a turn last did.
	rested  atomic.Int64  // The shard.Instant at which the strain will have worn off.
	queued  func()        // The method value of queueEnd.
}

func newRounds(finish func()) *rounds {
	r := &rounds{finish: finish, turns: make(chan struct{}, max(leastTurns, runtime.GOMAXPROCS(0)))}
	r.queued = r.queueEnd
	return r
}

// beginTurn waits for a turn, during which the caller must not wait for its client.
func (r *rounds) beginTurn() {
	select {
	case r.turns <- struct{}{}:
	default:
		r.waiting.Add(1)
		r.turns <- struct{}{}
		r.waiting.Add(-1)
	}
}

// endTurn sometimes yields first, with the turn still held. So the clients wait here and not in the scheduler,
// where every step of a request that is already under way would wait behind all of them.
func (r *rounds) endTurn() {
	if began := r.began.Load(); began != 0 {
		now := clock.Now()
		if now.Sub(shard.Instant(max(began, r.yielded.Load()))) > yieldEvery {
			r.yielded.Store(int64(now))
			runtime.Gosched()
		}
	}
	<-r.turns
}

// open makes sure that finish is called once the clients that wait now have had their turns. If none waits, that is at once.
func (r *rounds) open() {
	if r.began.Load() == 0 && r.began.CompareAndSwap(0, int64(clock.Now())) {
		poll.AfterTurn(r.queued)
	}
}

// queueEnd never blocks, since its caller may have a turn, or be reading a node's answers.
func (r *rounds) queueEnd() {
	if r.waiting.Load() == 0 {
		r.end()
		return
	}
	go func() {
		r.beginTurn()
		defer r.endTurn()
		r.end()
	}()
}

func (r *rounds) end() {
	now := clock.Now()
	if took := r.age(now); took > longRound {
		began := now.Add(-took)
		r.rested.Store(int64(now.Add(min(r.strain(began)+min(took, maxStrainOfRound), 2*toleratedStrain))))
	}
	r.began.Store(0)
	r.finish()
}

// age returns how long the open round has lasted, or zero.
func (r *rounds) age(now shard.Instant) time.Duration {
	began := shard.Instant(r.began.Load())
	if began == 0 {
		return 0
	}
	return now.Sub(began)
}

// strain is the time that long rounds have taken before a moment, less the time since and between them.
func (r *rounds) strain(at shard.Instant) time.Duration {
	return max(0, shard.Instant(r.rested.Load()).Sub(at))
}

// overloaded reports that the open round has used up its time, and that this is no passing burst.
func (r *rounds) overloaded(now shard.Instant) bool {
	age := r.age(now)
	return age > longRound && r.strain(now.Add(-age))+min(age, maxStrainOfRound) > toleratedStrain
}
