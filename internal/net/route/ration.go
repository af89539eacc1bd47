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
	if c.rationed = r.rations(c) && !p.refusals.Admit(c.shard, now); !c.rationed {
		return false
	}
	if c.setBack = true; c.last == nil {
		c.last = refuse(wire.Unavailable, "the primary, %s, takes no writes for many of its shards", p.ID)
	}
	r.schedule(c, p.refusals.NextBeat(), now)
	return true
}

// reviewRation follows p's answer to a write, and sends what has waited if that ends the ration.
// An answer that names another primary counts as served, since other shards may have no other way to learn of that.
func (r *Router) reviewRation(id shard.ID, p *peer, answer *wire.Refusal, now shard.Instant) {
	if answer.OfEveryWrite() && r.primary(id) == p {
		p.refusals.Refused(id, now)
	} else if p.refusals.Served(id, now) {
		for _, c := range r.calls.all() {
			if c.rationed && r.primary(c.shard) == p {
				r.sendWrite(c, now)
			}
		}
	}
}
