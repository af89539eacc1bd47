package core

import (
	"cmp"
	"github.com/cascade-kv/cascade/internal/protocol/replica"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Begin starts a step. Time never goes back from one step to the next.
func (c *Core) Begin(now shard.Instant, wall shard.WallTime) {
	late := now.Sub(max(c.tickAt, c.host.Now))
	if late > pausedAfter {
		c.host.Paused += late
	}
	// A starved node is always just back, and would never accuse anyone.
	if late > pausedAfter+c.host.Peers.UsualLateness() {
		c.host.AwokeAt = now
	}
	gain := int64(wall-c.host.Wall) - now.Sub(c.host.Now).Milliseconds()
	c.host.Now, c.host.Wall = now, wall
	c.host.NoticeLeap(gain)
	c.host.Peers.Late(late)
	c.host.TakeApplied(c.forgetApplied)
}

// forgetApplied drops a copy's applied entries from memory, unless its children still need them.
func (c *Core) forgetApplied(held *replica.Copy) {
	if u := c.byID[held.ID]; u != nil && !u.branch.Holding() {
		held.Forget()
	}
}

// End finishes a step: it answers, then sends, then applies (T1). It returns the
// time by which the next step must begin. After an error the Core must not be
// used again, and the writes that wait in it are never answered.
func (c *Core) End() (shard.Instant, error) {
	host := c.host
	c.sets.Judge()
	if c.sets.BeginReview() {
		c.review()
	}
	c.ticked = c.tickIsDue() && !c.tickPutOff && host.Err == nil
	if c.ticked {
		c.tick()
	}
	c.noticeNewBoot()
	c.noticeStop()
	c.sets.Writes.TakeWork()
	for _, changed := range host.Changed {
		c.byID[changed.ID].set.Answer()
	}
	c.sets.Gather()
	for i := 0; i < len(host.Changed) && host.Err == nil; i++ {
		c.send(c.byID[host.Changed[i].ID])
	}
	releaseAt := c.trees.Flush()
	if host.Err != nil {
		return 0, host.Err
	}
	c.sendShared()
	batchAt := c.sets.Flush()
	host.Peers.Flush()
	host.HandOver()
	c.warmState()
	for _, changed := range host.Changed {
		u := c.byID[changed.ID]
		changed.Finish()
		if host.Err != nil {
			return 0, host.Err
		}
		u.set.Answer()
		c.forgetApplied(changed)
		changed.Keep()
		c.syncIfSealed(u)
	}
	host.Changed = host.Changed[:0]
	c.publishShared()
	tickAt := max(c.tickAt, c.respiteUntil)
	return min(tickAt, cmp.Or(releaseAt, tickAt), cmp.Or(batchAt, tickAt)), nil
}

func (c *Core) tickIsDue() bool { return c.host.Now >= max(c.tickAt.Add(-EarlyTick), c.respiteUntil) }

// PutOffTick may come just before End, if it does in every step. It reports that End will leave a long, early tick to the
// next step, which should follow at once. This step's answers and frames then do not wait for the tick.
func (c *Core) PutOffTick() bool {
	early := c.tickIsDue() && c.host.Now < c.tickAt
	holdsOthersUp := c.tickTook > longTick && c.Feeder() == ""
	c.tickPutOff = early && holdsOthersUp && !c.tickPutOff
	return c.tickPutOff
}

// Ticked reports that the last step ran the timers.
func (c *Core) Ticked() bool { return c.ticked }

// Respite takes the time at which such a step ended, and leaves as long again to other steps.
// Otherwise ticks that take their whole period would let one message in each.
func (c *Core) Respite(end shard.Instant) {
	took := min(end.Sub(c.host.Now), maxRespite)
	if c.respiteUntil, c.tickTook = end.Add(took), (c.tickTook+took)/2; c.crowded() {
		c.respiteUntil = end.Add(min(crowdedRespite*took, maxRespite))
	}
}

// noticeStop withdraws every proof from readers if this step has shown that the node's
// clock may have stood still (F5).
func (c *Core) noticeStop() {
	if c.host.SteadySince() == c.host.Now {
		c.wakeAll()
		for _, u := range c.units {
			u.copy.Touch()
		}
	}
}

func (c *Core) send(u *unit) {
	if u.copy.Proofs.Ask(c.host.Now) {
		if u.set.Leads() {
			c.roundEarly(u)
		} else {
			u.branch.AskForProof()
		}
	}
	u.set.Flush()
	u.branch.Flush()
}

func (c *Core) tick() {
	c.tickAt = c.host.Now.Add(syncset.Tick)
	c.ticks++
	c.voteOnTime()
	c.tickLookouts()
	c.sets.Tick()
	c.tickCopies()
	c.sets.Poll()
	c.trees.Tick()
	c.feeder.tick(c.awake)
	c.rereadConfigs()
	c.askForRelease()
	c.reviewAbsences()
}
