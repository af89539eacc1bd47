package core

import (
	"math"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A node whose machine was paused sees the same clocks as one that was not. So a read that
// brings no time of its own waits until another host has answered a ping sent after it came (R6).

// lookouts is a node's state for R6.
type lookouts struct {
	sighting freshness.Sighting
	wanted   shard.Instant // The newest arrival that waits or has waited.
	since    shard.Instant // When the sighting last fell behind that.
	compared shard.Instant // See ClockCheck.
	told     ToldTime      // Likewise.

	layout     *placement.Layout // For which the next two were found.
	alone      bool              // No other host exists, so a pause stops the primary too.
	neighbours []shard.NodeID
	best       *peer.Peer // May be nil.
}

// Sighting returns the newest word of another host.
func (c *Core) Sighting() freshness.Sighting {
	if c.findNeighbours(); c.lookouts.alone {
		return freshness.Sighting{Asked: math.MaxInt64}
	}
	return c.lookouts.sighting
}

// WantSighting reports that a read waits for a sighting from at or later.
func (c *Core) WantSighting(at shard.Instant) {
	l := &c.lookouts
	if l.sighting.Asked >= l.wanted {
		l.since = c.host.Now
	}
	first := c.host.Now.Sub(l.wanted) > keepNeighbours
	if l.wanted = max(l.wanted, at); first {
		c.chooseLookout()
	}
	c.askLookouts()
}

// sight takes the answer to a ping, from any node.
func (c *Core) sight(from *peer.Peer, m *wire.Pong) {
	l, host := &c.lookouts, c.host
	if m.Asker != host.Self.Boot || m.Sent > host.Now || host.Layout.SameHost(from.ID, host.Self.Node) {
		return
	}
	sent := from.Lookout.Observe(freshness.Exchange{Sent: m.Sent, Read: m.Read}, host.Now)
	// Of two answers to pings of one step, the one that reaches further back serves more proofs.
	if m.Sent > l.sighting.Asked || m.Sent == l.sighting.Asked && sent.Reading < l.sighting.Sent.Reading {
		l.sighting, l.since = freshness.Sighting{Asked: m.Sent, Sent: sent, By: from.ID}, host.Now
		c.askLookouts()
	}
}

// resight takes the wall clock that follows an answer, which may show that its host was paused too.
func (c *Core) resight(from *peer.Peer, wall shard.WallTime) {
	sighting := &c.lookouts.sighting
	if sent, leapt := from.Lookout.NoticeLeap(wall, from.Read, c.host.Now); leapt && sighting.By == from.ID {
		sighting.Sent = sent
	}
}

func (c *Core) askLookouts() {
	l, now := &c.lookouts, c.host.Now
	if l.sighting.Asked >= l.wanted || now.Sub(l.wanted) > shard.MaxAge {
		return
	}
	if l.best != nil {
		if l.best.Hurry(); now.Sub(l.since) <= l.best.RoundTrip()+lookoutPatience {
			return
		}
	}
	asked := 0
	for _, p := range c.host.Peers.All() {
		if asked < maxLookouts && c.mayLookOut(p) {
			p.Hurry()
			asked++
		}
	}
}

func (c *Core) mayLookOut(p *peer.Peer) bool {
	return p.Answers(shard.MaxAge) && !c.host.Layout.SameHost(p.ID, c.host.Self.Node)
}

func (c *Core) tickLookouts() {
	if l := &c.lookouts; l.wanted != 0 && c.host.Now.Sub(l.wanted) <= keepNeighbours {
		c.chooseLookout()
		c.askLookouts()
		return
	}
	c.findNeighbours()
	for _, id := range c.lookouts.neighbours {
		c.host.Peers.Get(id).Watch(idleNeighbourEvery)
	}
}

// chooseLookout takes the first neighbour, unless another host answers much sooner.
func (c *Core) chooseLookout() {
	l := &c.lookouts
	c.findNeighbours()
	quickest := c.quickest(c.mayLookOut)
	l.best = quickest
	for _, id := range slices.Backward(l.neighbours) {
		p := c.host.Peers.Get(id)
		if p.Watch(neighbourEvery); quickest != nil && c.mayLookOut(p) && trip(p) <= trip(quickest)+lookoutPatience {
			l.best = p
		}
	}
}

func trip(p *peer.Peer) time.Duration { return p.RoundTrip() + p.Queueing() }

// quickest returns nil if no peer is fit.
func (c *Core) quickest(fit func(*peer.Peer) bool) (quickest *peer.Peer) {
	for _, p := range c.host.Peers.All() {
		if fit(p) && (quickest == nil || trip(p) < trip(quickest)) {
			quickest = p
		}
	}
	return quickest
}

func (c *Core) findNeighbours() {
	if l := &c.lookouts; l.layout != c.host.Layout {
		l.layout = c.host.Layout
		l.neighbours, l.alone = neighboursOf(l.layout, c.host.Self.Node)
	}
}

// neighboursOf returns a node of each of the next hosts in a node's region, and whether the cluster has no other host at all.
func neighboursOf(layout *placement.Layout, self shard.NodeID) (neighbours []shard.NodeID, alone bool) {
	alone = true
	own := slices.IndexFunc(layout.Nodes, func(n placement.Node) bool { return n.ID == self })
	for i := 1; i <= len(layout.Nodes) && len(neighbours) < maxNeighbours; i++ {
		node := layout.Nodes[(own+i)%len(layout.Nodes)]
		beside := func(other shard.NodeID) bool { return layout.SameHost(node.ID, other) }
		if beside(self) {
			continue
		}
		if alone = false; node.Region == layout.RegionOf(self) && !slices.ContainsFunc(neighbours, beside) {
			neighbours = append(neighbours, node.ID)
		}
	}
	return neighbours, alone
}
