package freshness

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// Proof says that everything committed by some moment is at or below Point.
type Proof struct {
	// At is that moment on this node's clock, if no clock has stopped (F2). It is known
	// sooner than Date, and steers repairs. Whatever must be right rests on Date.
	At    shard.Instant
	Date  Date
	Point shard.Point
}

// ProofOfRound returns the proof of a round that this node began at a time.
func ProofOfRound(at shard.Instant, point shard.Point) Proof {
	return Proof{At: at, Date: Date{Anchor: at, At: at}, Point: point}
}

// covers reports that p is in no way older than other.
func (p Proof) covers(other Proof) bool { return p.At >= other.At && !p.Date.Before(other.Date) }

// NoOlderThan returns p with the later of each time. The caller knows that other's are true of p's point.
func (p Proof) NoOlderThan(other Proof) Proof {
	if p.At = max(p.At, other.At); p.Date.Before(other.Date) {
		p.Date = other.Date
	}
	return p
}

// maxQueued bounds the proofs that wait for their entries.
const maxQueued = 32

// Ledger holds one copy's proofs, and its readers' demand for a newer one.
type Ledger struct {
	counted Proof
	queued  []Proof // In order of time and of position.
	wanted  shard.Instant
	asked   shard.Instant // Of the request for an early round that is in flight.
}

// Newest returns the newest proof that counts. Its At is zero if there is none.
func (l *Ledger) Newest() Proof { return l.counted }

// AddsNothingTo reports that no proof here is newer than p, and that nobody waits for one.
func (l *Ledger) AddsNothingTo(p Proof) bool {
	return len(l.queued) == 0 && p.covers(l.counted) && l.counted.Date.Anchor >= l.wanted
}

// Warm is a hint that a proof is about to be added.
func (l *Ledger) Warm() { prefetch.Room(l.queued, 1) }

// Add queues a proof. It counts only after Reach (F3).
func (l *Ledger) Add(p Proof) {
	n, last := len(l.queued), l.counted
	if n > 0 {
		last = l.queued[n-1]
	}
	if last.covers(p) {
		return
	}
	if !p.covers(last) { // Each says more in one way. Both are true of the higher point.
		if p = p.NoOlderThan(last); p.Point.Position < last.Point.Position {
			p.Point = last.Point
		}
	}
	for n > 0 && l.queued[n-1].Point.Position >= p.Point.Position {
		n-- // A newer proof that asks for no more makes this one useless.
	}
	l.queued = append(l.queued[:min(n, maxQueued-1)], p)
}

// Reach counts the queued proofs that a copy at position satisfies, and reports
// whether there were any.
func (l *Ledger) Reach(position shard.Position) bool {
	n := 0
	for n < len(l.queued) && l.queued[n].Point.Position <= position {
		l.counted = l.queued[n]
		n++
	}
	l.queued = slices.Delete(l.queued, 0, n)
	return n > 0
}

// DropQueued forgets the proofs that wait for their entries.
func (l *Ledger) DropQueued() { l.queued = nil }

// Want notes that somebody waits for a proof that is anchored at or after at.
func (l *Ledger) Want(at shard.Instant) { l.wanted = max(l.wanted, at) }

// Ask reports whether to ask for an early round now. At most one request is in
// flight. If it is lost, the next regular proof ends it.
func (l *Ledger) Ask(now shard.Instant) bool {
	if l.counted.Date.Anchor >= l.wanted || l.counted.At < l.asked {
		return false
	}
	l.asked = now
	return true
}
