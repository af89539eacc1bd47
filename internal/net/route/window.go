package route

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Writes that wait in a primary's sockets can be neither passed nor shed, and take the time that its replication
// needs. So a forwarder keeps only a window of them in flight to each primary, and the rest wait with itself.

const (
	// Outside a flood the window has at least openWindow writes, and headroom times what the load needs.
	openWindow = 1024
	headroom   = 1.25
	// In one, it has evenShare writes more than its rate earns, so that forwarders' shares draw together.
	// However slow each write is, it lets keptUsual of the usual load through.
	evenShare = 32
	keptUsual = 0.9

	// Rates are averages over about rateSamples, and the usual one over usualSamples.
	rateSamples  = 4
	usualSamples = 16
	// A flood brings floodFactor times what is answered, both now and usually. So a stall is not taken for one.
	// It begins once the window is full, every answer in floodSamples has queued for keptDelay, and a new write would take floodedAfter.
	floodFactor  = 1.2
	floodSamples = 2
)

// window is a forwarder's view of what one primary can take.
type window struct {
	earned      int // The size, before the least one is applied.
	floodEndsAt shard.Instant
	heavy       int32 // Only a shard with this many open writes waits, or is shed.

	offered, rate float64 // Writes a second that have lately come, and been answered.
	usual         float64 // The load over a longer time, but for floods.
	pressed       bool    // The last sample alone brought a flood's worth.
	samples       int     // Those that have counted toward the rates.
	stood         int     // Samples in a row in which a queue did.
	// unqueued is the least delay that any write has had at the primary. No smaller window would take that away.
	unqueued time.Duration

	sample windowSample
}

type windowSample struct {
	endsAt          shard.Instant
	offers, answers int
	atPrimary       time.Duration // The answers' delays there, summed.
	quick           bool
	hadRoom         bool // Some write met no queue at the primary, so those that wait need only a larger window.
}

// delay is how much longer than its trip a write has taken.
type delay struct{ inAll, atPrimary time.Duration }

func (w *window) flooded(now shard.Instant) bool {
	return now < w.floodEndsAt && now.Sub(w.sample.endsAt) < troubledAfter // Once answers have stopped, it is a stall.
}

func (w *window) size(now shard.Instant) int {
	if w.flooded(now) {
		return w.earned
	}
	return max(w.earned, openWindow)
}

// tooMany reports that a load is more than the primary takes, both now and usually.
func (w *window) tooMany(perSecond float64) bool { return perSecond > floodFactor*max(w.rate, w.usual) }

// inherit takes on the load of a shard's last primary. It is no flood, even if the new one is slow at first.
func (w *window) inherit(last *window) { w.usual = max(w.usual, last.usual) }

// answered notes a confirmed write, and reports that it has ended a sample.
func (w *window) answered(d delay, trip time.Duration, open int, now shard.Instant) (sampled bool) {
	if w.sample.endsAt == 0 {
		w.unqueued = troubledAfter
	}
	w.unqueued = min(w.unqueued, max(d.atPrimary, 0))
	if sampled = now >= w.sample.endsAt; sampled {
		w.endSample(trip, open, now)
		w.sample = windowSample{endsAt: now.Add(sampleFor)}
	}
	s := &w.sample
	s.answers, s.atPrimary = s.answers+1, s.atPrimary+d.atPrimary
	s.quick = s.quick || d.inAll < keptDelay
	s.hadRoom = s.hadRoom || d.atPrimary-w.unqueued < queuedDelay
	return sampled
}

func (w *window) endSample(trip time.Duration, open int, now shard.Instant) {
	s := w.sample
	lasted := sampleFor + now.Sub(s.endsAt)
	if lasted > troubledAfter || s.answers == 0 { // An outage or a rest says nothing of what the primary can take.
		w.stood = 0
		return
	}
	offered, rate := float64(s.offers)/lasted.Seconds(), float64(s.answers)/lasted.Seconds()
	w.samples++
	w.offered += (offered - w.offered) / float64(min(rateSamples, w.samples))
	w.rate += (rate - w.rate) / float64(min(rateSamples, w.samples))
	if w.stood++; s.quick || s.hadRoom {
		w.stood = 0
	}
	if w.pressed = w.tooMany(offered); !w.tooMany(w.offered) { // The queue drains by itself, or the load is not its cause.
		w.floodEndsAt = 0
	} else if w.stood >= floodSamples && float64(open) > max(openWindow, w.rate*(trip+floodedAfter).Seconds()) {
		w.floodEndsAt = now.Add(limitLife)
	}
	kept, taken := trip+w.unqueued+keptDelay, trip+min(s.atPrimary/time.Duration(s.answers), troubledAfter)
	if now < w.floodEndsAt {
		w.earned = evenShare + int(max(w.rate*kept.Seconds(), keptUsual*w.usual*taken.Seconds()))
		return
	}
	if s.quick || !w.pressed {
		w.usual += (min(offered, rate) - w.usual) / usualSamples
	}
	w.earned = int(headroom * max(max(rate, w.rate)*kept.Seconds(), w.usual*taken.Seconds()))
}

// sheds counts a new write, and reports that it must be refused, since it could not leave within floodWait.
func (w *window) sheds(waiting int, ofShard int32, now shard.Instant) bool {
	if w.sample.offers++; !w.flooded(now) || ofShard < w.heavy || waiting < evenShare+int(w.rate*floodWait.Seconds()) {
		return false
	}
	w.noteShed(now)
	return true
}

// displaces reports that a write which has waited for this long must give its place to those that keep coming.
// A flood has brought seconds of them before it is known to be one.
func (w *window) displaces(waited time.Duration, now shard.Instant) bool {
	if !w.flooded(now) || !w.pressed || waited < longestFloodWait {
		return false
	}
	w.noteShed(now)
	return true
}

func (w *window) noteShed(now shard.Instant) {
	w.floodEndsAt = now.Add(limitLife)
	w.sample.offers += shedsPerRefusal // Those that will not come.
}
