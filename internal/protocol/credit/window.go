package credit

import (
	"cmp"
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// In one round trip, a window grows at most by the factor mostGrowth, and loses at most the share mostLost.
const (
	mostGrowth = 2
	mostLost   = 0.3
)

// Late writes leave one in promptShare of the earned credits to the others, and half of the spare ones.
const promptShare = 4

// A server's new writes always have leastWindow times its spare credits. A starved primary delays writes
// however few they are, and its steps must stay full then. A primary is starved after an outage, so its backlog may fill most of that.
const leastWindow = 5

// A link has these until its primary has granted others. A server speaks for many clients, and there are few servers.
var (
	serverCredits = wire.Credits{Spare: 16, Burst: 1024}
	clientCredits = wire.Credits{Spare: 2, Burst: 1024}
)

// Window bounds the writes that one link has in flight to a primary.
//
// A primary reads a link in order, so an answer also shows that all earlier writes have left its queue. Their credits
// return with it. So a shard whose writes hang holds up no other, and a write that its caller gives up needs no care.
type Window struct {
	ofServer bool
	granted  wire.Credits // The last that the primary has told.

	sent     uint64  // The last Ticket's number.
	returned uint64  // Of the latest write whose credit has returned. It is at most sent.
	refused  uint64  // Of the latest write that was refused as any would be.
	lateSent uint64  // How many of those were late.
	earned   float64 // The size, less the spare credits.

	listedTrip time.Duration // By the layout's distances.
	quickest   time.Duration // Of the confirmed writes, less their commits, or zero.

	sentAt        shard.Instant
	inFlightSince shard.Instant // No write in flight left before it.
	slowAt        shard.Instant // When a confirmed write last had met a queue, or zero.
	slowSince     shard.Instant // From when such writes have kept coming, or zero.
	confirmedAt   shard.Instant
	owedSince     shard.Instant // From when a confirmation has been due, or zero.
	refusingSince shard.Instant // The first such refusal since the last confirmation, or zero.
}

// Ticket is what a write that has left must keep for its answer.
type Ticket struct {
	number uint64
	leftAt shard.Instant
	late   bool
	needed bool // The window was at least half full, so it may grow.
}

// Issued reports that t is not the zero Ticket.
func (t Ticket) Issued() bool { return t.number != 0 }

// Late reports that the write was one of a backlog, which the primary must be told.
func (t Ticket) Late() bool { return t.late }

// NewWindow returns the window of a new link, given its round trip by the layout's distances.
func NewWindow(trip time.Duration, ofServer bool) Window {
	if ofServer {
		return Window{ofServer: true, granted: serverCredits, listedTrip: trip}
	}
	return Window{granted: clientCredits, listedTrip: trip}
}

// Granted takes the primary's word.
func (w *Window) Granted(credits wire.Credits) { w.granted = credits }

// unqueued is how long a write takes that meets no queue.
func (w *Window) unqueued() time.Duration {
	return min(max(w.quickest, w.listedTrip), w.listedTrip+mostUnlisted) + w.granted.Commit
}

// latency is how long a write takes that meets a full queue.
func (w *Window) latency() time.Duration { return w.unqueued() + 2*keptQueue }

func (w *Window) inFlight() int { return int(w.sent - w.returned) }

// slow reports that the link's writes have lately met a queue, or that those in flight do now.
func (w *Window) slow(now shard.Instant) bool {
	return w.wasSlow(now) || w.inFlight() > 0 && w.isSlow(now.Sub(w.inFlightSince))
}

func (w *Window) wasSlow(now shard.Instant) bool { return w.slowAt != 0 && now.Sub(w.slowAt) < slowFor }

func (w *Window) isSlow(took time.Duration) bool { return took > w.unqueued()+slowQueue }

// stands reports that the primary has long had a queue, so that it works as fast as it can.
func (w *Window) stands() bool {
	return w.slowSince != 0 && w.confirmedAt.Sub(w.slowSince) > standsAfter
}

// stalled reports that the primary has stopped confirming writes.
func (w *Window) stalled(now shard.Instant) bool { return w.overdue(now) > stalledAfter }

// overdue returns for how long a confirmation has been due, beyond the usual commit.
func (w *Window) overdue(now shard.Instant) time.Duration {
	if w.owedSince == 0 {
		return 0
	}
	return now.Sub(w.owedSince) - w.granted.Commit
}

// Delivers reports that the primary has lately confirmed a write.
func (w *Window) Delivers(now shard.Instant) bool {
	return w.confirmedAt != 0 && now.Sub(w.confirmedAt) < stalledAfter
}

// Refusing reports that the primary has long answered only that it takes no writes.
func (w *Window) Refusing(now shard.Instant) bool {
	return w.refusingSince != 0 && now.Sub(w.refusingSince) > refusalGrace
}

// writeKind says which credits a write may use.
type writeKind int

const (
	late         writeKind = iota // Such writes come all at once, so they get no burst.
	ofOutage                      // A late write of a server, while its primary recovers.
	ofBusyShard                   // The usual kind.
	ofQuietShard                  // It may use the spare credits twice, so it seldom waits for a hot shard's answers.
)

func (w *Window) hasRoom(kind writeKind, now shard.Instant) bool {
	if now.Sub(w.sentAt) >= max(probeGap, crowdProbeGap/time.Duration(w.granted.Spare)) {
		w.returned = max(w.returned, w.refused)
		return true
	}
	return w.inFlight() < w.size(kind, now)
}

func (w *Window) size(kind writeKind, now shard.Instant) int {
	spare := w.granted.Spare
	size := int(w.earned) + spare
	forLate := size - int(w.earned)/promptShare - spare/2
	switch {
	case w.Refusing(now):
		return min(spare, serverCredits.Spare)
	case kind == late:
		return forLate
	case kind == ofOutage:
		return max(forLate, leastWindow*spare*(promptShare-1)/promptShare)
	case !w.slow(now):
		size += w.granted.Burst
	}
	if w.ofServer {
		size = max(size, leastWindow*spare)
	}
	size = min(size, w.most())
	if kind == ofQuietShard {
		size += spare
	}
	return size
}

// most bounds the window while the primary's intake is limited. A limit falls at once, and earned credits only by and by.
func (w *Window) most() int {
	if w.granted.Rate == 0 {
		return math.MaxInt
	}
	return 1 + int(float64(w.granted.Rate)*w.latency().Seconds())
}

// spend takes a credit for a write that leaves now.
func (w *Window) spend(late bool, now shard.Instant) Ticket {
	if w.inFlight() == 0 {
		w.inFlightSince = now
	}
	if w.owedSince == 0 {
		w.owedSince = now.Add(w.unqueued())
	}
	if late {
		w.lateSent++
	}
	w.sent++
	w.sentAt = now
	return Ticket{number: w.sent, leftAt: now, late: late, needed: float64(2*w.inFlight()) > w.earned+1}
}

// Confirmed takes the primary's confirmation of a write. Only a standing queue or a flood makes the window smaller,
// since a stop of the primary delays its writes whatever their number.
func (q *Queue) Confirmed(t Ticket, now shard.Instant) {
	w, took := &q.Window, max(now.Sub(t.leftAt), 1)
	if trip := max(took-w.granted.Commit, 1); w.quickest == 0 || trip < w.quickest {
		w.quickest = trip
	}
	if w.isSlow(took) {
		w.slowSince, w.slowAt = cmp.Or(w.slowSince, now), now
	} else if now.Sub(w.slowAt) > standingGap {
		w.slowSince = 0
	}
	size := w.earned + float64(w.granted.Spare) - 0.5 // On average, a fraction of a credit is of no use.
	// Over one round trip, this makes earned the whole window times the kept delay over the true one.
	gain := max(min(float64(q.keptDelay(now))/float64(took), mostGrowth)-w.earned/size, -mostLost)
	if gain > 0 && t.needed || gain < 0 && (w.stands() || q.flooded(now)) {
		w.earned = max(w.earned+gain, 0)
	}
	w.Returned(t)
	w.confirmedAt, w.refusingSince = now, 0
	if w.inFlight() > 0 {
		w.owedSince = now
	}
}

// keptDelay is how long writes take when the link's window stops growing. A link that has joined
// a flood has never seen an empty queue, and would take the one that it found for part of its trip.
func (q *Queue) keptDelay(now shard.Instant) time.Duration {
	unqueued := q.unqueued()
	if q.flooded(now) {
		unqueued = min(unqueued, q.listedTrip+mostUnlistedInFlood+q.granted.Commit)
	}
	return unqueued + q.acceptedQueue(now)
}

// acceptedQueue is the wait for a step at which the link's window stops growing. After an outage, other links fill the
// primary's queue with their backlogs. A link whose new writes wait accepts a longer one, which closes the others' windows.
// A starved sender may take a flood for an outage, so there must also have been a change of the sync set.
func (q *Queue) acceptedQueue(now shard.Instant) time.Duration {
	if q.changed(now) && now < q.backlogUntil && q.hasPromptBefore(now.Add(-creditWait)) {
		return urgentQueue
	}
	return keptQueue
}

// Returned takes a refusal that concerns one write, or that names another primary. It earns nothing.
func (w *Window) Returned(t Ticket) {
	if t.number > w.returned {
		w.returned, w.inFlightSince = t.number, t.leftAt
	}
	if w.inFlight() == 0 {
		w.owedSince = 0
	}
}

// RefusedAll takes a refusal that any write to the same shard would have met. It costs a primary
// much of what a write does, and one that recovers needs the time.
func (w *Window) RefusedAll(t Ticket, now shard.Instant) {
	if w.refusingSince == 0 {
		w.refusingSince = now
	}
	w.refused = max(w.refused, t.number)
	if !w.Refusing(now) {
		w.Returned(t)
	}
}
