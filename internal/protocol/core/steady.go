package core

// A copy that is being written never rests, and a tick of dozens of them holds up the feed for most of a millisecond.
// But while such a copy only follows its sentry's members and sources, and is fresh, the sentry meets their faults for it (F7).
// So it is steady, and gets only every few ticks. The sentry's trouble ends that in the same tick.

const (
	// A steady copy gets one tick in steadyTicks. The copies take turns.
	steadyTicks = 4
	// Up to fewAwake copies all get every tick. So some of those that are being written always do, and speak for the node in its census.
	fewAwake = 32
)

// keepsUpWith reports that the copy has nothing to decide that a sentry would not.
func (u *unit) keepsUpWith(sentry *unit) bool {
	return !u.surplus && !u.copy.Frozen() && u.set.FollowsCalmly(sentry.set) && u.branch.FlowsBeside(sentry.branch)
}

// dueForTick comes after the sentries' ticks. It returns the other copies that get this one.
func (c *Core) dueForTick() []*unit {
	due, many := c.scratch.ticking[:0], len(c.awake) > fewAwake
	for i, u := range c.awake {
		steady := many && u.steady && u.camp.steadyAt == c.host.Now
		switch {
		case u.tickedAt == c.host.Now:
		case !steady || (c.ticks+i)%steadyTicks == 0 || c.host.Now.Sub(u.tickedAt) >= maxTickGap:
			due = append(due, u)
		case u.member:
			u.set.SkipTick()
		}
	}
	c.scratch.ticking = due
	return due
}
