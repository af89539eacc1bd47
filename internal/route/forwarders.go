package route

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// forwardFor is how long a forwarder tries before it hands a write back. It outlasts
	// most failovers, and leaves time for every detour within ten seconds (P5).
	forwardFor = 3 * time.Second
	// A write that this many forwarders have handed back goes to the primary itself.
	maxDetours = 2
	// avoidFor is how long a client stays away from a forwarder that handed back a write
	// which another way then delivered.
	avoidFor = 10 * time.Second
)

// way is how a group's writes reach their primaries.
//
// They go through a follower in the client's region that all its clients agree on, so
// a primary has a few connections however many clients there are. Without such a
// follower they go directly.
type way struct {
	forwarders []*peer // Best first. Nil until the group's first write.
	forwarder  *peer   // Nil means directly.
	chosen     bool
	nextScout  shard.Instant
	directAt   shard.Instant // When it last left them all.
	reached    *peer         // The primary that then took its write.
	stuckUntil shard.Instant // When its forwarder last delivered again, after a long time.
}

// forwarders lists those of the nearest region in which the group has nodes.
func (r *Router) forwarders(id placement.GroupID) []*peer {
	g := r.groups[id]
	nearest := slices.MinFunc(g.order, func(a, b *peer) int { return cmp.Compare(a.distance, b.distance) })
	nodes, active := r.Layout().Forwarders(id, nearest.Region)
	peers := make([]*peer, len(nodes))
	for i, node := range nodes {
		peers[i] = r.peers[node]
	}
	slices.SortFunc(peers[:active], func(a, b *peer) int { return cmp.Compare(a.lot, b.lot) })
	return peers
}

// mayForward reports that nothing is known against p.
func (r *Router) mayForward(p *peer, now shard.Instant) bool {
	return p.memberships == 0 && !p.old && now >= p.downUntil && !r.Layout().Newcomers[p.ID]
}

// bestForwarder returns the first that may forward, is not avoided and is not skip, or nil.
func (r *Router) bestForwarder(g *group, skip *peer, now shard.Instant) *peer {
	for _, p := range g.forwarders {
		if p != skip && now >= p.avoidUntil && r.mayForward(p, now) {
			return p
		}
	}
	return nil
}

// forwarderFor returns the node for a write's next attempt, or nil for the primary.
func (r *Router) forwarderFor(c *call, now shard.Instant) *peer {
	if r.opts.Forwarder || r.primary(c.shard) != nil && r.primary(c.shard).ID == r.opts.Self {
		return nil
	}
	g := r.groupOf(c.shard)
	if g.forwarders == nil {
		g.forwarders = r.forwarders(r.Layout().Homes[c.shard].Group)
	}
	if !g.chosen || g.forwarder != nil && !r.mayForward(g.forwarder, now) {
		g.forwarder, g.chosen = r.bestForwarder(g, nil, now), true
	}
	switch {
	case c.detours == 0 || g.forwarder == nil:
		return g.forwarder
	case c.detours < maxDetours:
		return r.bestForwarder(g, g.forwarder, now)
	}
	return nil
}

// chooseWay sets a write's detours, when it is new or has been handed back. While the
// forwarder delivers nothing, one write a second tries another way for all of them.
func (r *Router) chooseWay(c *call, now shard.Instant) {
	if g := r.groupOf(c.shard); g.forwarder != nil {
		detours := scoutDetours(g.forwarder.owesSince, now)
		switch {
		case detours > 0 && now >= g.nextScout:
			g.nextScout = scoutAfter(g.forwarder.owesSince, now)
		case detours > 0:
			detours = c.gate.bypass.detours
		default:
			if b := &c.gate.bypass; b.owedSince < g.stuckUntil {
				b.owedSince = 0 // All shards waited, so that says nothing of this one.
			}
			detours = c.gate.bypass.detoursFor(now)
		}
		for range detours {
			r.detour(c, now)
		}
	}
}

// scoutsLastWay makes a held write the first scout of the last way, if no other has come by.
// Waiting for one to be handed back would leave too little of the ten seconds (P5).
func (r *Router) scoutsLastWay(c *call, now shard.Instant) bool {
	g := r.groupOf(c.shard)
	if g.forwarder == nil || g.forwarder.owesSince == 0 || c.deadline.Sub(now) < forwardFor/2 { // A scout needs time to search.
		return false
	}
	turn, primary := g.forwarder.owesSince.Add(maxDetours*forwardFor), r.primary(c.shard)
	if now < turn || g.nextScout > turn || primary == nil || !r.mayDial(primary, now) {
		return false
	}
	c.detours, g.nextScout = maxDetours, scoutAfter(g.forwarder.owesSince, now)
	return true
}

// detour gives a write that was handed back another way, if the budget allows.
func (r *Router) detour(c *call, now shard.Instant) {
	c.detours++
	if p := cmp.Or(r.forwarderFor(c, now), r.primary(c.shard)); p != nil && !r.mayDial(p, now) {
		c.detours--
	}
}

// writeServed moves the group to the way that delivered a write, if its own way handed
// that back and has delivered nothing since. So one stuck shard moves only itself.
func (r *Router) writeServed(c *call, p *peer, now shard.Instant) {
	g := r.groupOf(c.shard)
	if g.unstick(p, now); c.detours > 0 && g.forwarder != nil && scoutDetours(g.forwarder.owesSince, now) > 0 {
		left := g.forwarder
		g.stuckUntil, left.avoidUntil = now, now.Add(avoidFor)
		if g.forwarder = nil; c.forwarded && slices.Contains(g.forwarders, p) {
			g.forwarder = p
		} else {
			g.goDirect(p, now)
		}
		r.takeBack(g, left, c, now)
	}
	if g.forwarder == nil || g.forwarder == p || c.began < g.stuckUntil {
		c.detours = 0
	}
	c.gate.bypass.served(c.detours, now)
}

// takeBack sends the writes that wait on a forwarder the way that their group's scout has found.
// If that is the direct one, every forwarder has failed.
func (r *Router) takeBack(g *group, left *peer, scout *call, now shard.Instant) {
	for _, c := range r.calls.all() {
		if c == scout || !c.forwarded || r.groupOf(c.shard) != g || g.forwarder != nil && c.open(left) == nil {
			continue
		}
		if p := cmp.Or(g.forwarder, r.primary(c.shard)); p != nil && p != left && r.mayDial(p, now) {
			c.detours, c.setBack = 0, true
			r.sendWrite(c, now)
		}
	}
}

// unstick notes that p has shown that it reaches a primary.
func (w *way) unstick(p *peer, now shard.Instant) {
	if p == w.forwarder && scoutDetours(p.owesSince, now) > 0 {
		w.stuckUntil = now
	}
}

// goDirect follows a write that only the primary itself took. That is chance when a primary
// comes back, so the first time, the client returns to any forwarder with a fresh copy.
func (w *way) goDirect(primary *peer, now shard.Instant) {
	var until shard.Instant
	if now.Sub(w.directAt) < 3*avoidFor {
		until = now.Add(avoidFor)
	}
	for _, p := range w.forwarders {
		p.avoidUntil = until
	}
	w.directAt, w.reached, w.chosen = now, primary, true
}

// justLeft reports that the group has just gone direct. Its other shards may have yet to find their primaries.
func (w *way) justLeft(now shard.Instant) bool {
	return w.forwarder == nil && w.directAt != 0 && now.Sub(w.directAt) < maxDetours*forwardFor
}

// checkForwarder tells a forwarder that waits for a failover from one that has stopped.
func (r *Router) checkForwarder(p *peer, id shard.ID, now shard.Instant) {
	n := p.conn
	if !n.greeted || now < n.nextCheck || now.Sub(n.heardAt) < slowWrite {
		return // A dial has its own limit, and another would cost another handshake.
	}
	n.nextCheck = now.Add(pollEvery)
	r.ask(&wire.Request{Verb: wire.Locate, Shard: id}, p, now, func(result *Result) {
		if result.Err != nil && errors.Is(result.Err, context.DeadlineExceeded) && p.conn == n && n.heardAt < now {
			r.drop(p, errSilent, r.now())
		}
	})
}

// reviewForwarder brings a group back to a better forwarder, once that has a fresh copy.
func (r *Router) reviewForwarder(id shard.ID, now shard.Instant) {
	g := r.groupOf(id)
	i := slices.IndexFunc(g.forwarders, func(p *peer) bool {
		return p == g.forwarder || r.mayForward(p, now) && now >= p.avoidUntil
	})
	if i < 0 || g.forwarders[i] == g.forwarder {
		return
	}
	best := g.forwarders[i]
	if !r.mayDial(best, now) {
		return
	}
	fresh := &wire.Request{Verb: wire.Get, Shard: id, MaxAge: pollEvery, Keys: [][]byte{nil}}
	fresh.Keys[0] = shard.KeyIn(id, len(r.syncSets))
	r.ask(fresh, best, now, func(result *Result) {
		if result.Err == nil {
			g.forwarder, best.avoidUntil, best.owesSince = best, 0, 0
		} else {
			best.avoidUntil = r.now().Add(pollEvery)
		}
	})
}

// openMembers keeps a forwarder connected to the secondaries too, so that a takeover
// waits for no handshake.
func (r *Router) openMembers(id shard.ID, now shard.Instant) {
	for _, m := range r.syncSets[id].Members {
		if p := r.peers[m.Node]; p != nil && p.conn == nil {
			r.connect(p, now)
		}
	}
}

// Forward passes on a write that a client marked so. Only a router with
// Options.Forwarder takes one.
func (r *Router) Forward(req *wire.Request, to Receiver) {
	r.Submit(req, Plan{Timeout: forwardFor}, to)
}
