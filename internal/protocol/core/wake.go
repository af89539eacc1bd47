package core

import "github.com/cascade-kv/cascade/internal/shard"

// crowdedRespite is how many times its own length such a tick leaves to the messages that the copies wait for.
const crowdedRespite = 7

func (c *Core) crowded() bool { return c.tickTook > crowdedTick && len(c.awake) > 2*mostWakes }

// call says why a resting copy is in line to wake.
type call uint8

const (
	uncalled   call = iota
	forTrouble      // Of its sentry, which may pass before its turn.
	forChange
)

// rouse puts all that rest in a camp in line to wake.
func (c *Core) rouse(k *camp, why call) {
	if why == forTrouble && k.uncalled == 0 {
		return
	}
	for _, u := range c.units {
		if u.resting && u.camp == k {
			if u.call == uncalled {
				c.called = append(c.called, u)
			}
			u.call = max(u.call, why)
		}
	}
	k.uncalled = 0
	c.wakeCalled()
}

// wakeCalled wakes as many as this tick still allows. Every node goes through the shards in the same order.
func (c *Core) wakeCalled() {
	for ; len(c.called) > 0 && c.wakesLeft > 0; c.called = c.called[1:] {
		switch u := c.called[0]; {
		case u.call == uncalled:
		case u.call == forTrouble && u.camp.sentry.set.Calm():
			u.call, u.camp.uncalled = uncalled, u.camp.uncalled+1
		default:
			c.wake(u)
			c.wakesLeft--
		}
	}
}

// wakeAll comes before a change that every copy must follow at once.
func (c *Core) wakeAll() {
	for _, u := range c.units {
		c.wake(u)
	}
}

func (c *Core) strikeAll() {
	c.wakeAll()
	for _, k := range c.camps {
		c.strike(k.sentry)
	}
}

// woken is unit for a copy that is about to get an input.
func (c *Core) woken(id shard.ID) *unit {
	u := c.unit(id)
	if u != nil {
		c.wake(u)
	}
	return u
}

func (c *Core) wake(u *unit) {
	if !u.resting {
		return
	}
	k := u.camp
	u.resting, c.awake = false, append(c.awake, u)
	if k.stirring[u.copy.ID] = struct{}{}; u.call == uncalled {
		k.uncalled--
	}
	u.call = uncalled
	u.copy.Wake()
	u.set.Wake(k.sentry.set)
	if u.branch.Wake(k.sentry.branch); u.layoutDue {
		u.relayout()
	}
}
