package route

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/credit"
	"github.com/cascade-kv/cascade/internal/protocol/pace"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file joins a connection to package credit, which decides when its writes to a primary leave.

// needsCredit reports that c's attempt is a write on its last hop. The router's own probes need none.
func (c *call) needsCredit() bool { return c.verb == wire.Change && c.gate != nil && !c.forwarded }

// isLate reports that nobody can take a write's answer for prompt any more. One that has only
// waited to be retried after overload is not, or it would outwait a flood.
func (c *call) isLate(now shard.Instant) bool {
	return c.late || (c.overloads == 0 || c.unsure) && now.Sub(c.began) > troubledAfter
}

// awaitingCredit returns a write that has yet to get its credit from p, or nil if id names none.
// p has certainly not seen its attempt, so that may be refused.
func (r *Router) awaitingCredit(id wire.CallID, p *peer) *call {
	c := r.calls.get(id)
	if c == nil || !c.needsCredit() || c.ticket.Issued() {
		return nil
	}
	if a := c.open(p); a == nil || a.stage != queued {
		return nil
	}
	return c
}

// creditWrite describes a call to the queue of a link.
func (r *Router) creditWrite(c *call, now shard.Instant) credit.Write {
	return credit.Write{
		ID: c.id, Deadline: c.deadline, Late: c.isLate(now), Repeat: c.repeat, Modest: c.modest,
		OfShard: int(c.gate.open.Load()), ChangedAt: r.gates[c.shard].changedAt,
	}
}

// spendCredits takes the writes that must wait out of the attempts that are about to leave for p, and adds those whose wait is over.
func (r *Router) spendCredits(p *peer, now shard.Instant) {
	n := p.conn
	n.queue = slices.DeleteFunc(n.queue, func(id wire.CallID) bool {
		c := r.awaitingCredit(id, p)
		if c == nil || !n.clock.translates(c) { // That one only goes back to its client.
			return false
		}
		c.ticket = n.writes.Add(r.creditWrite(c, now), now)
		return !c.ticket.Issued()
	})
	if n.writes.Len() > 0 {
		n.writes.Serve(creditSender{r, p}, now)
	}
}

// creditSender is the credit.Sender of one primary's connection.
type creditSender struct {
	router  *Router
	primary *peer
}

func (s creditSender) Waits(id wire.CallID) bool {
	return s.router.awaitingCredit(id, s.primary) != nil
}

func (s creditSender) Send(id wire.CallID, ticket credit.Ticket) {
	s.router.calls.get(id).ticket = ticket
	s.primary.conn.queue = append(s.primary.conn.queue, id)
}

func (s creditSender) Refuse(id wire.CallID, why credit.Reason) {
	r, p := s.router, s.primary
	c := r.awaitingCredit(id, p)
	if c == nil {
		return
	}
	refusal := errLongQueue
	switch {
	case why == credit.NoTime && c.postmark != (shard.Postmark{}) && r.opts.Forwarder:
		refusal = errTooBrief
	case why == credit.Flood && int(c.gate.open.Load()) <= p.inFlight/4: // The client must not shed other shards' writes for a hot one.
		refusal = ErrFlood
	}
	c.settle(p)
	c.last = &Error{Refusal: *refusal, Node: p.ID}
	if c.unsure && !r.opts.Forwarder {
		r.backOff(c, r.now())
	} else {
		r.fail(c, c.last)
	}
}

// errTooBrief makes a server repeat a Redis client's write with more time. See brief.go.
var errTooBrief = &wire.Refusal{Code: wire.Unavailable, Reason: "the attempt has less time left than the primary's queue takes", Wait: keptQueue}

// returnCredit follows p's answer to an attempt that left with this ticket.
func (r *Router) returnCredit(id shard.ID, ticket credit.Ticket, p *peer, answer *wire.Refusal, now shard.Instant) {
	n := p.conn
	switch {
	case !ticket.Issued() || n == nil:
		return
	case answer.Code == wire.OK:
		n.writes.Confirmed(ticket, now)
	case answer.OfEveryWrite() && r.primary(id) == p: // If it names another primary, other shards may have no other way to learn of that.
		n.writes.RefusedAll(ticket, now)
		n.refusal = *answer
	default:
		n.writes.Returned(ticket)
	}
	if n.writes.Len() > 0 {
		n.leaveBy(n.sentAt.Add(r.writeGap(p, now)), now)
	}
}

// hindrance returns the refusal that a write which waits for credit would meet if it left, or nil.
func (r *Router) hindrance(c *call, now shard.Instant) *Error {
	if len(c.attempts) == 0 {
		return nil
	}
	p := c.attempts[0].peer
	if r.awaitingCredit(c.id, p) == nil || !p.conn.writes.Refusing(now) {
		return nil
	}
	failure := refuse(wire.Unavailable, "the primary takes no writes for many of its shards, and last said: %s", p.conn.refusal.Reason)
	failure.Node = p.ID
	return failure
}

// writeGap returns the least time between two frames of writes to p.
func (r *Router) writeGap(p *peer, now shard.Instant) time.Duration {
	return pace.WriteGap(p.distance, r.lateness(p, now))
}
