package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// slowWrite is how long a write may take, on top of its trips, before the router
	// looks into it. No takeover for silence comes sooner.
	slowWrite = 250 * time.Millisecond
	// A refused write is sent again after a growing pause, or as soon as a new
	// primary is known.
	firstWritePause = 2 * time.Millisecond
)

func (r *Router) primary(id shard.ID) *peer { return r.peers[r.syncSets[id].Primary().Node] }

// sendWrite sends c to a forwarder or to the primary, in place of any open attempt.
func (r *Router) sendWrite(c *call, now shard.Instant) {
	if !c.repeat && len(c.attempts) > 0 && c.attempts[0].stage == sent {
		c.overtaken = c.attempts[0].peer.conn
	}
	c.forget()
	p := r.forwarderFor(c, now)
	if c.forwarded = p != nil; p == nil {
		p = r.primary(c.shard)
	}
	if p == nil {
		c.last = refuse(wire.Unavailable, "the primary, %s, is not in the layout", r.syncSets[c.shard].Primary().Node)
		r.refresh(now)
		r.rest(c, firstWritePause, now)
		return
	}
	if c.unsure && !c.repeat {
		c.markRepeat()
	}
	c.sentAt, p.owesSince = now, cmp.Or(p.owesSince, now)
	r.send(c, p, now, r.opts.Forwarder && !c.urgent)
	if r.opts.Forwarder {
		r.schedule(c, c.deadline, now) // Its tree tells it of a new primary.
	} else {
		r.schedule(c, now.Add(slowWrite+r.trip(c, p)), now)
	}
}

func (c *call) markRepeat() {
	var req wire.Request
	_, _ = req.Decode(c.body) // The body is this package's own encoding.
	req.Write.Repeat, c.repeat = true, true
	c.body = req.Append(make([]byte, 0, len(c.body)))
}

// writeDue handles a write that has rested, or is slow. A slow one stays open,
// since repeating it to the same primary could not end it sooner.
func (r *Router) writeDue(c *call, now shard.Instant) {
	switch {
	case c.waiting() == 0 && c.last != nil && c.last.Wait > 0 && !c.paid && !r.budget.spend(0, now):
		// The primary is slow, so old writes must leave room for new ones.
	case c.waiting() == 0:
		if !c.forwarded && !c.paid {
			c.detours = 0 // Every way has failed, so it begins again.
		}
		if r.mayRetry(c, now) {
			r.sendWrite(c, now)
		}
		return
	case c.forwarded && r.scoutsLastWay(c, now):
		r.sendWrite(c, now)
		return
	case c.forwarded:
		r.checkForwarder(c.attempts[0].peer, c.shard, now)
	case c.attempts[0].peer.owesSince != 0 && now.Sub(c.attempts[0].peer.owesSince) >= slowWrite:
		r.seekPrimary(c, now)
	}
	r.schedule(c, nextBeat(max(now.Sub(c.began), 2*slowWrite), now, r.phase), now)
}

// writeFailed handles a refusal by p, or the end of its connection.
func (r *Router) writeFailed(c *call, p *peer, now shard.Instant) {
	held := c.forwarded && now.Sub(c.sentAt) > forwardFor/2 // After a quicker refusal, it has not really tried.
	if !held && c.last.Code == wire.Unavailable {
		r.doubtClock(p, now)
	}
	switch {
	case c.forwarded && p.conn == nil: // It says nothing of the shard, and loads no node.
		r.sendWrite(c, now)
		return
	case c.forwarded && c.last.Wait > 0:
		c.detours = 0
		r.schedule(c, nextBeat(2*c.last.Wait, now, r.phase), now)
		return
	case c.forwarded:
		if c.last.Code == wire.NoCopy {
			p.avoidUntil, r.groupOf(c.shard).chosen = now.Add(avoidFor), false
		} else if held {
			c.detours = 0
			r.chooseWay(c, now)
		}
	default:
		r.seekPrimary(c, now)
		g := r.groupOf(c.shard)
		if g.chosen = g.chosen && g.justLeft(now); c.detours > 0 || g.chosen {
			// The forwarders may never hear of the primary that the search finds, so it waits for that.
			c.setBack = true
			r.schedule(c, now.Add(pollEvery), now)
			return
		}
	}
	r.rest(c, firstWritePause, now)
}

// Learn tells a node's router of a config that the node has adopted.
func (r *Router) Learn(config shard.Config) {
	r.mu.Lock()
	defer r.unlock()
	r.learn(config, r.now())
}

// learn adopts a newer config, and sends the shard's direct writes to a new primary.
func (r *Router) learn(config shard.Config, now shard.Instant) {
	if len(config.Members) == 0 || int(config.Shard) >= len(r.syncSets) || config.Epoch <= r.syncSets[config.Shard].Epoch {
		return
	}
	old := r.syncSets[config.Shard]
	r.syncSets[config.Shard] = config
	r.countMembers(old, -1)
	r.countMembers(config, +1)
	writes := &r.gates[config.Shard].writes
	if old.Primary().Node == config.Primary().Node {
		return
	}
	if writes.outage = (outage{}); writes.open.Load() == 0 {
		return
	}
	for _, c := range r.calls.all() {
		if c.gate == writes && (!c.forwarded || c.waiting() == 0) {
			c.pauses, c.setBack = 0, true
			r.sendWrite(c, now)
		}
	}
}

func (r *Router) countMembers(config shard.Config, change int) {
	for _, m := range config.Members {
		if p := r.peers[m.Node]; p != nil {
			p.memberships += change
		}
	}
}

// seekPrimary asks one node who leads the shard of a direct write that is in trouble.
// A forwarder need not ask, since its tree tells it.
func (r *Router) seekPrimary(c *call, now shard.Instant) {
	g := c.gate
	if r.opts.Forwarder || g.seeking {
		return
	}
	// The client's own follower may be cut off too, so a long outage brings in others.
	group := r.groupOf(c.shard)
	var witnesses []*peer
	if c.detours == 0 && !group.justLeft(now) {
		witnesses = append(witnesses, r.reader(group, now))
	}
	for _, m := range r.syncSets[c.shard].Secondaries() {
		witnesses = append(witnesses, r.peers[m.Node])
	}
	witnesses = slices.DeleteFunc(witnesses, func(p *peer) bool { return p == nil || p == r.primary(c.shard) || now < p.downUntil })
	// All shards ask the same nodes, so they share connections and frames.
	witnesses = append(witnesses, group.order[int(now/shard.Instant(pollEvery))%len(group.order)])
	p := witnesses[int(g.outage.lasted(now)/forwardFor)%len(witnesses)]
	if group.justLeft(now) && slices.Contains(witnesses, group.reached) {
		p = group.reached // It has just shown that it is not cut off.
	}
	if len(group.order) > smallGroup && !r.mayDial(p, now) {
		return
	}
	g.seeking = true
	scout, known := c.detours >= maxDetours, r.syncSets[c.shard].Primary().Node
	r.ask(&wire.Request{Verb: wire.Locate, Shard: c.shard}, p, now, func(result *Result) {
		// A scout's caller may have given up by now, so the shard's next write goes on from here.
		if g.seeking = false; scout && result.Err == nil && result.Response.Config.Primary().Node != known {
			g.bypass.detours = maxDetours
		}
	})
}

// ask puts a question of the router's own to p. Every config in an answer passes
// through learn. then runs under the lock.
func (r *Router) ask(req *wire.Request, p *peer, now shard.Instant, then func(*Result)) {
	timeout := 2*slowWrite + p.distance*3/2
	if p.conn == nil {
		timeout += dialTrips * p.distance
	}
	r.start(r.newCall(req, Plan{Node: p.ID, Timeout: timeout}, ReceiverFunc(func(result *Result) {
		r.mu.Lock()
		defer r.unlock()
		then(result)
	}), now), now)
}
