package core

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/tree"
	"github.com/cascade-kv/cascade/internal/shard"
)

// This file is rule F7. A copy with nothing to do rests: it gets no tick, and nothing is sent for it. One
// shard of its cohort, the sentry, goes on as usual. Any input wakes a copy, and the sentry's trouble wakes all.

// camp is a sentry, and the shards that its shared proofs speak of.
//
// Invariant: everything that a listed shard had committed by proof is at or below its listed point.
// A copy rests only while it has applied exactly that point.
type camp struct {
	sentry *unit
	led    bool // This node makes the list. Otherwise it mirrors it.
	points freshness.List
	proof  freshness.Proof
	date   replica.SharedDate
	since  shard.Instant
	// steadyAt is the last tick in which the sentry was steady. See steady.go.
	steadyAt shard.Instant

	stirring  map[shard.ID]struct{} // It has every listed shard that does not rest here.
	uncalled  int                   // How many rest here, and are not in line to wake.
	sources   tree.Sources          // The sentry's, at the last tick.
	listeners []listener
	early     earlyRounds

	renewed bool    // In this step.
	covers  []*unit // Those that came to rest in it.
}

func (c *Core) pitch(sentry *unit, led bool) *camp {
	sentry.guards = &camp{sentry: sentry, led: led, date: c.host.Observer.ShareDate(), since: c.host.Now, stirring: map[shard.ID]struct{}{}}
	c.camps = append(c.camps, sentry.guards)
	return sentry.guards
}

// strike ends the camp of a copy, if that is a sentry. Its date stands still from then on.
func (c *Core) strike(sentry *unit) {
	if k := sentry.guards; k != nil {
		sentry.set.Dismiss()
		sentry.guards, k.points = nil, freshness.List{}
		c.camps = slices.DeleteFunc(slices.Clone(c.camps), func(other *camp) bool { return other == k }) // A caller may be ranging over them.
		c.rouse(k, forChange)
	}
}

// tickCopies runs the timers of the sentries first, so that those whom they wake act in the same step.
func (c *Core) tickCopies() {
	c.wakesLeft = mostWakes
	if c.crowded() && len(c.called) > 2*mostWakes { // The last few hundred would take seconds at that pace, and add little to the crowd.
		c.wakesLeft = leastWakes
	}
	c.wakeCalled()
	c.sets.DoChores(func(id shard.ID) { c.woken(id) })
	for _, k := range c.camps {
		c.tickCopy(k.sentry)
		c.reviewCamp(k)
	}
	due := c.dueForTick()
	warmObjects(due)
	warmParts(due)
	for _, u := range due {
		c.tickCopy(u)
	}
	c.awake = slices.DeleteFunc(c.awake, func(u *unit) bool { return u.resting })
}

func (c *Core) tickCopy(u *unit) {
	if u.tickedAt = c.host.Now; u.mayRest() {
		u.rest()
		return
	}
	u.set.Tick()
	u.branch.Tick()
	if u.guards == nil && u.set.Appoint() {
		c.pitch(u, true)
	}
	u.steady = u.guards == nil && u.camp != nil && u.camp.steadyAt == c.host.Now && u.keepsUpWith(u.camp.sentry)
}

func (c *Core) reviewCamp(k *camp) {
	sentry, provenAt := k.sentry, max(k.proof.At, k.since)
	if c.host.Now.Sub(provenAt) > unprovenAfter || sentry.copy.Proven().Sub(provenAt) > maxSentryLead || k.led && !sentry.set.IsSentry() {
		c.strike(sentry)
		return
	}
	sources := sentry.branch.Sources()
	if lost := c.findListeners(k); lost || sources != k.sources {
		c.rouse(k, forChange)
	} else if !sentry.set.Calm() {
		c.rouse(k, forTrouble)
	} else if sentry.keepsUpWith(sentry) {
		k.steadyAt = c.host.Now
	}
	k.sources = sources
}

func (u *unit) mayRest() bool {
	k := u.camp
	if k == nil || u.guards != nil || u.surplus || u.copy.Proven() > k.proof.At { // The last spares a busy copy the lookup.
		return false
	}
	proof, listed := k.proofOf(u.copy.ID)
	return listed && u.copy.MayRest(proof) && u.branch.MayRest(k.sentry.branch) && u.set.MayRest(k.sentry.set) && k.sentry.set.Calm()
}

func (u *unit) rest() {
	k := u.camp
	u.resting, u.steady, k.uncalled = true, false, k.uncalled+1
	delete(k.stirring, u.copy.ID)
	u.copy.Rest(&k.proof)
	u.set.Rest()
	u.branch.Rest()
	k.covers = append(k.covers, u)
}

// Resting returns how many copies rest.
func (c *Core) Resting() int { return len(c.units) - len(c.awake) }

// TickedCopy reports that the last step looked at the timers of a shard.
func (c *Core) TickedCopy(id shard.ID) bool {
	u := c.unit(id)
	return u != nil && c.ticked && u.tickedAt == c.host.Now
}
