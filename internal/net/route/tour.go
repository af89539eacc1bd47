package route

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// In a large group, a read's passes keep to the same few followers. While those refuse, the router
// tours the others with a spare copy of the read, so the callers' timeouts do not matter.

// Visits are this share of the outage's length apart, from extraDialGap to calmDialGap.
const tourShare = 8

// tour is a group's round of visits.
type tour struct {
	visited []*peer
	lastAt  shard.Instant
}

// visitNext tries one more node for a read whose pass has ended, if it is time for that.
func (r *Router) visitNext(c *call, now shard.Instant) {
	g, since := r.readersOf(c.shard, now), c.began
	if c.gate != nil && c.gate.outage.since != 0 {
		since = min(since, c.gate.outage.since)
	}
	t, lasted := &g.tour, now.Sub(since)
	if len(g.order) <= smallGroup || c.last == nil || c.last.Code != wire.Stale && c.last.Code != wire.NoCopy ||
		lasted < tourAfter || now.Sub(t.lastAt) < min(max(lasted/tourShare, extraDialGap), calmDialGap) {
		return
	}
	if now.Sub(t.lastAt) > DefaultTimeout {
		t.visited = nil
	}
	tried := slices.Clone(c.attempts)
	for _, p := range g.order { // A pass that the budget cut short leaves out nodes that other passes have just asked.
		if p.refusesSince != 0 && now.Sub(p.engagedAt()) < calmDialGap && !c.tried(p) && !slices.Contains(t.visited, p) && p.conn != nil {
			tried = append(tried, attempt{peer: p})
		}
	}
	for _, p := range t.visited { // One visit stands for its region, until all have had theirs.
		tried = append(tried, slices.Repeat([]attempt{{peer: p}}, maxRegionTries)...)
	}
	p := r.choose(g, tried, now)
	if p == nil {
		t.visited = nil
		return
	}
	if r.mayDial(p, now) {
		t.visited, t.lastAt = append(t.visited, p), now
		r.visit(c, g, p, now)
	}
}

// visit makes p the reader if it serves c's request. Otherwise it leaves no connection behind.
func (r *Router) visit(c *call, g *group, p *peer, now shard.Instant) {
	dialled := p.conn == nil
	r.askWithin(c.spare(), p, maxSilence, now, func(result *Result) {
		if result.Err == nil {
			g.reader, g.tour.visited = p, nil
		} else if dialled {
			r.hangUp(p)
		}
	})
}
