package route

import (
	"cmp"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A crowd's flood passes every gate: no client has many writes in flight, and no shard has. But they all queue
// for one primary. So a forwarder also bounds its whole queue for each, and its clients shed most of the excess.

const (
	// A backlog is cut once every answer in floodWindows has queued for keptBacklog, and a new write would
	// take floodedAfter. It is cut to keptBacklog, so that a write from across the world takes under a second.
	keptBacklog  = 400 * time.Millisecond
	floodWindows = 2
	floodedAfter = 750 * time.Millisecond
	leastBacklog = 64
	limitSteps   = 6 // A window moves the limit by one such share.
	// Rates are averages over about rateWindows, and the usual one over usualWindows.
	rateWindows  = 4
	usualWindows = 16
	// A flood brings floodFactor times what is answered, both now and usually. So a stall is not taken for one.
	floodFactor = 1.2

	// A client sheds this many writes itself for each that a forwarder has shed in a flood.
	shedsPerRefusal = 3
)

const floodReason = "the shard's primary gets more writes than it can take"

var errFlood = &wire.Refusal{Code: wire.Overloaded, Reason: floodReason, Wait: keptQueue}

// backlog is a forwarder's view of its queue for one primary.
type backlog struct {
	limit       int
	limitEndsAt shard.Instant
	heavy       int32 // Only a shard with this many open writes is shed.

	offered, rate float64 // Writes a second that have lately come, and been answered.
	usual         float64 // The rate over a longer time.
	windows       int     // Those that have counted toward the rates.
	stood         int     // Windows in a row in which a queue did.

	windowEndsAt    shard.Instant
	offers, answers int
	delays          time.Duration
	quick, shed     bool
}

// answered notes a write that took this much longer than its trip, and reports whether it has set the limit.
func (b *backlog) answered(delay, trip time.Duration, open int, now shard.Instant) (limited bool) {
	if now >= b.windowEndsAt {
		tooLow := b.shed && b.delays < keptBacklog*time.Duration(b.answers)
		b.endWindow(now)
		capacity := max(b.rate, b.usual)
		// Answers come in bursts, and more of them in larger batches. So the rate alone would keep a limit too low.
		if tooLow {
			b.limit += b.limit / limitSteps
		} else {
			b.limit -= b.limit / limitSteps
		}
		if b.offered <= floodFactor*capacity { // The queue drains by itself, or the load is not its cause.
			b.limitEndsAt = 0
		} else if b.stood >= floodWindows && float64(open) > b.rate*floodedAfter.Seconds() {
			b.limitEndsAt = now.Add(limitLife)
		}
		b.limit, limited = max(b.limit, leastBacklog, int(capacity*(trip+keptBacklog).Seconds())), now < b.limitEndsAt
	}
	b.answers, b.delays = b.answers+1, b.delays+delay
	b.quick = b.quick || delay < keptBacklog
	return limited
}

func (b *backlog) endWindow(now shard.Instant) {
	lasted := gateWindow + now.Sub(b.windowEndsAt)
	average := func(mean *float64, count, windows int) {
		*mean += (float64(count)/lasted.Seconds() - *mean) / float64(min(windows, b.windows))
	}
	if b.stood++; b.quick {
		b.stood = 0
	}
	if lasted > troubledAfter { // An outage or a rest says nothing of what the primary can take.
		b.stood = 0
	} else {
		b.windows++
		average(&b.offered, b.offers, rateWindows)
		average(&b.rate, b.answers, rateWindows)
		before := b.usual
		if average(&b.usual, b.answers, usualWindows); now < b.limitEndsAt || !b.quick {
			b.usual = max(b.usual, before) // Or a limit would make its own rate the usual one, and never end.
		}
	}
	b.windowEndsAt, b.offers, b.answers, b.delays, b.quick, b.shed = now.Add(gateWindow), 0, 0, 0, false, false
}

// sheds counts a new write, and reports that it must be refused. Once answers have stopped, none is.
func (b *backlog) sheds(open int, ofShard int32, now shard.Instant) bool {
	if b.offers++; now >= b.limitEndsAt || now.Sub(b.windowEndsAt) > troubledAfter || open < b.limit || ofShard < b.heavy {
		return false
	}
	b.limitEndsAt, b.shed = now.Add(limitLife), true
	b.offers += shedsPerRefusal // Those that will not come.
	return true
}

// queued returns about how many attempts a new one waits behind.
func (p *peer) queued() int {
	if p.conn == nil {
		return 0
	}
	return p.inFlight - len(p.conn.arrears.waiting)
}

// noteBacklog takes a forwarder's write that p has confirmed.
func (r *Router) noteBacklog(p *peer, delay, trip time.Duration, now shard.Instant) {
	if len(p.conn.arrears.waiting) > 0 && p.backlog.windows < usualWindows {
		delay = 0 // Those keep a queue standing, and a node that has just started knows no usual load.
	}
	if !p.backlog.answered(delay, trip, p.queued(), now) {
		return
	}
	// A heavy shard has half as many open writes as that of the average write. So a hot one spares its neighbours.
	var writes, squares int64
	for id := range r.gates {
		if open := int64(r.gates[id].writes.queued()); open > 0 && r.primary(shard.ID(id)) == p {
			writes, squares = writes+open, squares+open*open
		}
	}
	p.backlog.heavy = int32(squares / max(writes, 1) / 2)
}

// admit returns why a new call must be shed, or nil. A forwarder looks for a flood first, since it must count
// every write. A client looks at its gate first, which takes no lock.
func (r *Router) admit(req *wire.Request, g *gate) *wire.Refusal {
	switch {
	case req.Late && r.opts.Forwarder: // It waits behind the queue, and not in it.
		return nil
	case r.opts.Forwarder:
		return cmp.Or(r.shedInFlood(req, g), r.shed(g))
	}
	if why := r.shed(g); why != nil {
		return why
	}
	return r.shedInFlood(req, g)
}

// shedInFlood returns why a new write must be refused, or nil. A repeat never is, since it could only come again.
func (r *Router) shedInFlood(req *wire.Request, g *gate) *wire.Refusal {
	if req.Verb != wire.Change || g == nil || req.Write.Repeat {
		return nil
	}
	r.mu.Lock()
	defer r.unlock()
	return r.floodRefusal(req.Shard, r.now())
}

func (r *Router) floodRefusal(id shard.ID, now shard.Instant) *wire.Refusal {
	p := r.primary(id)
	if p == nil {
		return nil
	}
	if p.flood.takeShed(now) {
		return errFlood
	}
	open := r.gates[id].writes.queued()
	if !r.opts.Forwarder || !p.backlog.sheds(p.queued(), open, now) {
		return nil
	}
	if int(open) > p.queued()/4 {
		return errLongQueue // The client must not shed other shards' writes for this one.
	}
	return errFlood
}

// flood is what a client has heard of one primary's overload.
type flood struct {
	heardAt shard.Instant
	sheds   int // Those that it still owes.
}

// refused notes a refusal for overload. It reports a flood that has lasted, in which a retry would only take
// the place of a write that can still be in time.
func (f *flood) refused(why *wire.Refusal, now shard.Instant) (lasting bool) {
	if !strings.HasPrefix(why.Reason, floodReason) {
		return false
	}
	if now.Sub(f.heardAt) > keptQueue {
		f.sheds = 0
	}
	lasting = f.heardAt != 0 && now.Sub(f.heardAt) < limitLife
	f.heardAt, f.sheds = now, f.sheds+shedsPerRefusal
	return lasting
}

func (f *flood) takeShed(now shard.Instant) bool {
	if f.sheds == 0 || now.Sub(f.heardAt) > keptQueue {
		return false
	}
	f.sheds--
	return true
}
