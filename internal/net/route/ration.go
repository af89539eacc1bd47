package route

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// An outage bounds the retries of one shard. This file bounds a forwarder's attempts for all the shards of a primary.

func (r *Router) rations(c *call) bool {
	return r.opts.Forwarder && c.verb == wire.Change && c.gate != nil
}

// awaitsRation makes a write wait if p may get no more tries for now, and reports whether it does.
func (r *Router) awaitsRation(c *call, p *peer, now shard.Instant) bool {
	if !r.rations(c) || p.refusals.Admit(c.shard, now) {
		return false
	}
	if c.setBack = true; c.last == nil {
		c.last = refuse(wire.Unavailable, "the primary, %s, takes no writes for many of its shards", p.ID)
	}
	r.schedule(c, p.refusals.NextBeat(), now)
	return true
}

// easeRation follows a call that p has answered, and sends what has waited if that ends the ration.
func (r *Router) easeRation(c *call, p *peer, now shard.Instant) {
	if r.rations(c) && p.refusals.Confirmed(c.shard, now) {
		r.reroute(func(id shard.ID) bool { return r.primary(id) == p }, now)
	}
}
