package route

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A node that turns the router's credentials down may itself have an old file of tokens, or an expired
// certificate. So it counts as down, and speaks for the cluster only together with others.

// enoughDenials in a row, by different nodes, show that the credentials are at fault.
const enoughDenials = 3

func (e *Error) isDenial() bool {
	return e.Cause != nil && (e.Code == wire.NoAuth || e.Code == wire.NoPerm)
}

// noteDenial follows the end of p's connection.
func (r *Router) noteDenial(p *peer, why *Error) {
	if why.isDenial() && !slices.Contains(r.deniedBy, p.ID) {
		r.deniedBy = append(r.deniedBy, p.ID)
	}
}

// weighDenial reports whether a denial ends c. It rewords one that says nothing of the caller's own credentials.
func (r *Router) weighDenial(c *call, why *Error, now shard.Instant) (final bool) {
	if r.opts.Forwarder || c.plan.Relayed || r.answering(now) != nil {
		why.Refusal = *wire.Refuse(wire.Unavailable, "the connection was turned down: %v", &why.Refusal)
		return false
	}
	return len(r.deniedBy) >= min(enoughDenials, len(r.groupOf(c.shard).order))
}
