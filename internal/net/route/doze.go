package route

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// While a group serves no read at all, a few look for a node that does, and the others doze until
// one has found it. So an outage costs a client and its nodes no more as the reads pile up.

// drought is a time in which a group serves no read.
type drought struct {
	since    shard.Instant // Zero if there is none.
	nextPass shard.Instant
	nextUp   *gate // The shard whose read makes that pass, or nil.
	dozers   bool
}

// dozes reports that a read has been put off, and must make no attempt now.
func (r *Router) dozes(c *call, now shard.Instant) bool {
	d := &r.groupOf(c.shard).drought
	switch {
	case c.gate == nil || c.paid || c.passing || !c.waitsLikeAnyRead():
		return false
	case d.since == 0:
		d.since = now
	}
	if now.Sub(d.since) < maxPause {
		return false
	}
	wakeAt := nextBeat(troubledAfter, now.Add(jitter(min(time.Duration(r.openReads)*dozeForEach, maxDoze))), r.phase)
	if d.yieldsTo(c.gate, now) {
		d.nextUp, wakeAt = c.gate, d.nextPass
	}
	if now >= d.nextPass && d.nextUp == c.gate {
		d.nextPass, d.nextUp, c.gate.turnAt = now.Add(passGap), nil, now
		c.passing, c.dozing = true, false
		return false
	}
	d.dozers, c.dozing, c.setBack = true, true, c.setBack || c.waiting() == 0
	r.schedule(c, wakeAt, now)
	return true
}

// yieldsTo gives the next pass to the shard that has gone longest without one, unless that lets it go by. Only
// some shards may be down, and their pile must not take every turn from a read that another node would serve.
func (d *drought) yieldsTo(g *gate, now shard.Instant) bool {
	return d.nextUp == nil || g.turnAt < d.nextUp.turnAt || now.Sub(d.nextPass) >= passGap
}

// waitsLikeAnyRead reports that nothing particular to c has held it up.
func (c *call) waitsLikeAnyRead() bool {
	return c.last == nil || c.last.Cause != nil || c.last.Code == wire.Stale && c.maxAge == shard.MaxAge && !c.last.ComesFromTie()
}

// endDrought follows a read that p has served.
func (r *Router) endDrought(g *group, p *peer, now shard.Instant) {
	if g.drought.dozers {
		for _, c := range r.calls.all() {
			if !c.dozing || r.groupOf(c.shard) != g {
				continue
			}
			if c.isLateRead(now) && c.kept.backlog == nil && c.open(p) == nil {
				r.keepBack(c, now)
				continue
			}
			due := now
			if c.dozing = false; c.open(p) != nil {
				due = now.Add(maxPause) // Its answer is likely on its way.
			}
			r.schedule(c, due, now)
		}
	}
	g.drought = drought{}
}
