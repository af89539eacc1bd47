package core

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Reads of age 0 often wait for many shards at once. A round of each would cost two messages for every
// secondary, so one shared round (F6) serves all that it is as good for. Its proofs go down the tree one by one, as any others do.

// maxOpenRounds bounds what a camp remembers of regular rounds that get no answer.
const maxOpenRounds = 64

// earlyRounds is a led camp's part in that.
type earlyRounds struct {
	due     bool            // In this step.
	waiting []waitingUnit   // In order of time.
	regular []shard.Instant // The regular rounds that have not ended. Only they renew the camp's own proof, which goes to every node.
}

type waitingUnit struct {
	*unit
	since shard.Instant
}

// roundEarly starts a round for a copy that leads.
func (c *Core) roundEarly(u *unit) {
	now := c.host.Now
	for _, k := range c.camps {
		// A secondary may answer no shared round, and still those of single shards.
		answered := k.led && now.Sub(k.proof.At) < sharedRoundPatience
		if sentry := k.sentry.set; answered && u.set.SharesRounds(sentry) && (k.early.due || sentry.SharesRounds(sentry)) {
			k.early.due, k.early.waiting = true, append(k.early.waiting, waitingUnit{u, now})
			return
		}
	}
	u.set.Round()
}

// beginsRound reports whether this step sends a shared round.
func (e *earlyRounds) beginsRound(sets *syncset.Node, now shard.Instant) bool {
	due := e.due || sets.RoundDue()
	if sets.RoundDue() && !slices.Contains(e.regular, now) {
		e.regular = append(e.regular[max(0, len(e.regular)-maxOpenRounds):], now)
	}
	e.due = false
	return due
}

// endsRegular takes the end of a round, and reports whether a regular one has ended with it.
func (e *earlyRounds) endsRegular(at shard.Instant) bool {
	open := len(e.regular)
	e.regular = slices.DeleteFunc(e.regular, func(began shard.Instant) bool { return began <= at })
	return len(e.regular) < open
}

// proveWaiting takes the end of a round. A copy that it is no longer good for gets one of its own.
func (c *Core) proveWaiting(k *camp, at shard.Instant) {
	waiting, served := k.early.waiting, 0
	for ; served < len(waiting) && waiting[served].since <= at; served++ {
		if u := waiting[served].unit; c.unit(u.copy.ID) == u {
			c.wake(u)
			u.set.EndSharedRound(k.sentry.set, at)
		}
	}
	k.early.waiting = slices.Delete(waiting, 0, served)
}
