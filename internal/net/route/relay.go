package route

import (
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A request through a gateway is a call in two routers. They share its deadline, the client's ends the
// gateway's, and the gateway's tells what it has met while the client still listens. See journal/calls-through-gateways.md.

// unanswered starts the reason of a call that has ended without having met any refusal.
const unanswered = "no answer after"

// endsAt returns when c is given up.
func (c *call) endsAt() shard.Instant {
	if !c.plan.Relayed || c.last == nil {
		return c.deadline
	}
	return c.deadline.Add(-min(max(c.deadline.Sub(c.began), 0)/relayShare, longestRelay))
}

// noteRefusal keeps p's refusal as c's last, unless a gateway has only run out of the little time that the last one left.
func (c *call) noteRefusal(p *peer, refusal wire.Refusal) {
	ranOut := p.gateway && retriable(refusal.Code) && strings.Contains(refusal.Reason, unanswered)
	if !ranOut || c.last == nil || c.last.Cause != nil {
		c.last = &Error{Refusal: refusal, Node: p.ID}
	}
}

// withdraw comes before c's end, and tells those that still work on it. answered may be nil.
func (r *Router) withdraw(c *call, answered *peer) {
	for _, a := range c.attempts {
		if a.peer != answered {
			r.withdrawFrom(c, a)
		}
	}
}

// withdrawFrom tells a gateway of any call before its deadline, which it knows. A node is told only of a query, since all else costs it little.
func (r *Router) withdrawFrom(c *call, a attempt) {
	n := a.peer.conn
	if a.stage == sent && n != nil && (a.peer.gateway && r.now() < c.deadline || !a.peer.gateway && c.query) {
		n.withdrawals = (&wire.Request{Call: c.id, Verb: wire.Withdraw}).Append(n.withdrawals)
		n.signal()
	}
}
