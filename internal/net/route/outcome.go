package route

import (
	"cmp"
	"container/heap"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/credit"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// answered handles one response from p.
func (r *Router) answered(p *peer, response *wire.Response, now shard.Instant) {
	r.deniedBy = nil
	c := r.calls.get(response.Call)
	if c == nil {
		if response.Verb == wire.Locate {
			r.crowd.busy(now)
		}
		if response.Verb == wire.Time && response.Code == wire.OK {
			r.reminded(p, response.Clock, now)
		}
		if (response.Verb == wire.Grant || response.Verb == wire.GrantRate) && response.Code == wire.OK {
			p.conn.writes.Granted(response.Credits)
		}
		if response.Code != wire.OK || response.Forwarded {
			r.learn(response.Config, now)
		}
		return // It ended first.
	}
	if response.Code == wire.Working {
		r.working(c, p, now)
		return
	}
	c.noteSlowAnswer(response, now)
	if c.verb == wire.Change {
		p.unanswered.since = 0
	}
	if c.overtaken == p.conn && response.Code == wire.OK && !response.Outcome.Binds() {
		// If the repeat went to the same node, this may be its answer, so it is asked again.
		if c.overtaken = nil; c.open(p) != nil {
			r.sendWrite(c, now)
		}
		return
	}
	if response.Code == wire.OK && (response.Verb != c.verb || c.verb == wire.Get && len(response.Rows) != c.keys) {
		response.Refusal = *wire.Refuse(wire.Unknown, "the node's answer does not fit the request")
	}
	if response.Code == wire.OK && c.verb == wire.Locate && c.plan.Node == "" && response.Config.Epoch == 0 {
		response.Refusal = *wire.Refuse(wire.Unavailable, "the node knows no config for the shard")
	}
	if r.outdatedBy(c, response) {
		r.revise(p, now)
	}
	var ticket credit.Ticket
	if c.open(p) != nil {
		ticket = c.ticket
	}
	if response.Code == wire.OK {
		r.succeed(c, p, response, now)
	} else if c.settle(p) {
		c.noteRefusal(p, response.Refusal)
		r.refused(c, p, response, now)
	}
	// This comes last, since a new config reroutes writes, and would take the
	// attempt that was just refused for one whose fate is unknown.
	r.learn(response.Config, now)
	r.returnCredit(c.shard, ticket, p, &response.Refusal, now)
}

func (r *Router) refused(c *call, p *peer, response *wire.Response, now shard.Instant) {
	if response.Code == wire.Unknown {
		c.unsure, c.suspicion.unanswered = true, true
	}
	if p.gateway && response.Refusal == GatewayBusy {
		p.window.refused(p.inFlight, now)
	}
	if response.Wait > 0 && c.forwarded {
		p.owesSince, p.slowUntil = 0, now.Add(response.Wait)
	}
	if r.opts.Forwarder && response.Code == wire.Overloaded {
		p.owesSince = 0 // A primary that sheds has not stalled, and its refusals should reach the clients.
	}
	if c.verb == wire.Change && c.gate != nil && !r.opts.Forwarder && (response.Code == wire.Overloaded || !retriable(response.Code)) {
		r.paid(c.shard, now) // Any other way would give the same answer.
	}
	if c.verb == wire.Change && response.Code == wire.Conflict && p.conn != nil {
		p.conn.clock.noteAnswer(c.began, now)
		r.doubtClock(p, now)
	}
	switch {
	case response.Code == wire.Conflict && c.plan.Postmark != nil:
		r.repost(c, now)
	case c.plan.Node != "" || !retriable(response.Code), isSuspected(&response.Refusal), c.verb == wire.Revise && response.Code == wire.Trimmed:
		r.fail(c, c.last)
	case response.Code == wire.Overloaded:
		p.leaveDirect(c, now)
		r.backOff(c, now)
	case c.verb == wire.Change:
		r.writeFailed(c, p, now)
	default:
		r.readRefused(c, p, response, now)
	}
}

// lost handles the end of the connection under one of c's attempts, which was just settled.
func (r *Router) lost(c *call, p *peer, why Error, now shard.Instant) {
	final := c.plan.Node != "" || !retriable(why.Code)
	if why.isDenial() && c.plan.Node == "" {
		final = r.weighDenial(c, &why, now)
	}
	if why.Node = p.ID; final || c.last == nil || c.last.Cause != nil {
		c.last = &why // A node's own refusal says more than a broken connection.
	}
	switch {
	case final:
		r.fail(c, c.last)
	case c.verb == wire.Change:
		r.writeFailed(c, p, now)
	default:
		r.readBroken(c, now)
	}
}

// retriable reports whether another attempt, here or elsewhere, could do better.
func retriable(code wire.Code) bool {
	switch code {
	case wire.Stale, wire.Behind, wire.NoCopy, wire.Unavailable, wire.Overloaded, wire.Unknown, wire.Trimmed:
		return true
	}
	return false
}

func (r *Router) succeed(c *call, p *peer, response *wire.Response, now shard.Instant) {
	switch {
	case c.plan.Node != "":
	case c.verb == wire.Change:
		r.paid(c.shard, now)
	default:
		r.readServed(c, p, now)
	}
	if c.gate != nil {
		c.gate.outage = outage{}
		p.served(c, now)
		p.window.served(now.Sub(c.began))
	}
	if r.opts.Merge && c.gate != nil {
		r.gates[c.shard].highest = max(r.gates[c.shard].highest, response.Position)
	}
	if c.verb == wire.Change {
		if now.Sub(max(c.began, p.deliveredAt)) >= forwardFor {
			p.resumedAt = now
		}
		p.deliveredAt, c.setBack = now, c.setBack || c.began < p.resumedAt
		r.timeWrite(c, p, now)
	}
	if c.gate != nil && !c.unsure && !c.setBack && !r.opts.Forwarder { // A call that waited out a failover met no queue.
		delay := now.Sub(c.began)
		if delay >= queuedDelay { // A shorter one is quick whatever the trip.
			delay -= r.trip(c, p)
		}
		if delay < queuedDelay || !c.passedOver(p) {
			c.gate.answered(delay, now)
		}
	}
	r.withdraw(c, p)
	result := r.end(c)
	result.Response, result.Node = *response, p.ID
	switch known := r.syncSets[c.shard]; {
	case response.Forwarded:
		result.Node = response.Config.Primary().Node
	case r.opts.Forwarder && known.Primary().Node != p.ID: // It has been replaced since.
		result.Response.Config = shard.Config{Members: []shard.Member{{Node: p.ID}}}
	case r.opts.Forwarder, c.verb == wire.Locate && c.plan.Node == "" && known.Epoch > response.Config.Epoch:
		result.Response.Config = known
	}
}

// abandon ends a call for the caller's own reason, and says what it last met.
func (r *Router) abandon(c *call, cause error) {
	waited := r.now().Sub(c.began).Round(time.Millisecond)
	if c.search != nil {
		c.last = r.searchEnded(c, r.now())
	}
	failure := cmp.Or(r.hindrance(c, r.now()), r.lastSetback(c))
	if failure == nil {
		if failure = refuse(wire.Unavailable, unanswered+" %v: %v", waited, cause); len(c.attempts) > 0 {
			failure.Node = c.attempts[len(c.attempts)-1].peer.ID
		}
	} else if !c.plan.Relayed {
		failure.Reason += fmt.Sprintf("; gave up after %v: %v", waited, cause)
	}
	if p := r.primary(c.shard); r.opts.Forwarder && r.now() >= c.deadline && p != nil && r.now().Sub(p.deliveredAt) < troubledAfter {
		failure.Wait = keptQueue
	}
	if r.opts.Forwarder && !r.hearsPrimary(c.shard) {
		failure.Reason += primaryUnheard
	}
	failure.Cause = cause
	if r.owe(c, false, r.now()); r.gateways != nil && c.plan.Node == "" {
		r.questionGateway(c.shard, r.now()) // The caller may never wait for long enough to call a request slow.
	}
	r.fail(c, failure)
}

// fail is the only way for a call to fail, so no write that may yet commit gets
// an error that promises otherwise.
func (r *Router) fail(c *call, failure *Error) {
	r.withdraw(c, nil)
	c.forget()
	switch {
	case c.verb == wire.Change && c.unsure:
		failure.MakeUnknown()
	case c.verb != wire.Change && failure.Code == wire.Unknown:
		failure.Code = wire.Unavailable
	}
	failure.Shard = c.shard
	result := r.end(c)
	result.Node, result.Err = failure.Node, failure
}

// ending is a call whose Receiver has yet to be told. The Result is no part of the call, which is mostly
// made on another core, and would be twice as large.
type ending struct {
	call   *call
	result Result
}

// keptEndings is the longest list that is used again. One answer ends all the calls that were merged with it.
const keptEndings = 512

var spareEndings = sync.Pool{New: func() any { return new([]ending) }}

// end returns the call's Result, to be filled in before another call ends.
func (r *Router) end(c *call) *Result {
	c.forget()
	if c.slot != noSlot {
		heap.Remove(&r.agenda, c.slot)
	}
	if r.calls.remove(c) {
		r.count(c, -1)
	}
	if c.kept.backlog != nil {
		r.leaveBacklog(c, r.now())
	}
	if r.ended == nil {
		r.ended = spareEndings.Get().(*[]ending)
	}
	last := len(*r.ended)
	*r.ended = slices.Grow(*r.ended, 1)[:last+1]
	e := &(*r.ended)[last]
	e.call, e.result.Shard = c, c.shard
	return &e.result
}

// mayMeanFalsePosition reports that a read was refused for its position, or that its caller gave up.
// A node holds a read that is ahead of it for a while, so a short timeout meets no refusal.
func mayMeanFalsePosition(failure *Error) bool {
	return failure.Code == wire.Behind || failure.Cause != nil
}

// unlock releases mu, and then delivers the calls that ended under it.
func (r *Router) unlock() {
	ended := r.ended
	r.ended = nil
	if r.mu.Unlock(); ended == nil {
		return
	}
	for i := range *ended {
		c, result := (*ended)[i].call, &(*ended)[i].result
		if c.plan.Session != nil && result.Err == nil {
			c.plan.Session.Observe(c.shard, result.Response.Position)
		} else if c.plan.Session != nil && c.plan.Node == "" && mayMeanFalsePosition(result.Err) {
			c.plan.Session.Disown(c.shard, c.after)
		}
		if c.request != (shard.RequestID{}) {
			r.ids.Close(c.shard, c.request)
		}
		c.to.Receive(result)
		c.recycle()
	}
	if clear(*ended); len(*ended) <= keptEndings {
		*ended = (*ended)[:0]
		spareEndings.Put(ended)
	}
	if r.opts.Delivered != nil {
		r.opts.Delivered()
	}
}
