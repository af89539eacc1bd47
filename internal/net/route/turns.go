package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Thousands of thin clients spread evenly over a group's followers by lot, and a few dozen gateways do not.
// So a busy router reads from its best followers in turn. It still has one stream of full frames for each
// group, and every follower gets the same share of it, however many routers there are. No router needs to
// know of another. See journal/followers-in-turn.md.

const (
	// A turn lasts turnReads, so the extra frame that begins it costs little, and turns that meet on one follower make no long queue.
	turnReads = 256
	// The next follower may lack a position that the last has just shown, and a read then waits. shortestTurn keeps that rare.
	shortestTurn = 50 * time.Millisecond
	// A stream that takes longer than longestTurn for a turn is thin. It keeps its follower, and needs no other connection.
	longestTurn = time.Second
)

// turn is the time for which a group has had its reader.
type turn struct {
	began     shard.Instant
	reads     int
	busyUntil shard.Instant
	offering  bool // A spare read is trying the next follower.
	skipped   int  // The followers behind the reader that could not take this turn.
}

// takeTurns counts a read that has just started, and offers the stream to the next follower if the turn is over.
// That one must first serve a spare copy of the read, so no caller waits on a follower that has failed since its last turn.
func (r *Router) takeTurns(c *call, now shard.Instant) {
	g := r.groupOf(c.shard)
	t := &g.turn
	t.reads += max(c.keys, 1)
	if t.reads < turnReads || t.offering || now.Sub(t.began) < shortestTurn {
		return
	}
	var next *peer
	if now.Sub(t.began) < longestTurn {
		t.busyUntil = now.Add(longestTurn)
		r.countStreams(now)
		next = r.nextInTurn(g, now)
	}
	if next == nil {
		t.restart(now)
		return
	}
	t.offering = true
	r.askWithin(c.spare(), next, patience(next, c.verb, c.maxAge), now, func(result *Result) {
		t.offering = false
		if !slices.Contains(r.groups, g) { // A new layout has ranked the nodes afresh, so this order no longer holds.
			return
		}
		if result.Err != nil {
			t.skipped++
			next.passes = 0
		} else if last := g.reader; g.passed(next, r.now()) {
			g.handOver(last, r.now())
		}
	})
}

func (t *turn) restart(now shard.Instant) { *t = turn{began: now, busyUntil: t.busyUntil} }

// countStreams notes how many groups are read busily.
func (r *Router) countStreams(now shard.Instant) {
	r.streams = 0
	for _, g := range r.groups {
		if now < g.turn.busyUntil && g.reader != nil && !g.reader.gateway {
			r.streams++
		}
	}
}

// equals returns the part of the order that ranks as the reader does, and the reader's place in that.
func (g *group) equals() (equals []*peer, place int) {
	ranksAlike := func(p *peer) bool { return p.rank == g.reader.rank }
	first := max(slices.IndexFunc(g.order, ranksAlike), 0)
	end := first
	for end < len(g.order) && ranksAlike(g.order[end]) {
		end++
	}
	equals = g.order[first:end]
	return equals, slices.Index(equals, g.reader)
}

// nextInTurn returns nil if no other follower can take the turn.
func (r *Router) nextInTurn(g *group, now shard.Instant) *peer {
	if g.reader == nil || g.reader.gateway || g.drought.since != 0 {
		return nil
	}
	equals, place := g.equals()
	for ; 1+g.turn.skipped < len(equals); g.turn.skipped++ {
		p := equals[(place+1+g.turn.skipped)%len(equals)]
		resting := p.failed(now) && now.Sub(p.triedAt) < shunFor
		mustNotDial := p.conn == nil && r.crowded(now)
		if r.reluctance(p, now)&^down == 0 && !resting && !mustNotDial && !p.inLine() {
			return p
		}
	}
	return nil
}

// handOver begins the turn of a new reader. That becomes the first of its equals, so no review takes the stream back.
func (g *group) handOver(last *peer, now shard.Instant) {
	g.feeder = cmp.Or(g.feeder, last) // Another node would have to be told all of a listener's channels.
	equals, place := g.equals()
	copy(equals, slices.Concat(equals[place:], equals[:place]))
	g.turn.restart(now)
}

// spare returns a read's request, with its session's position and age.
func (c *call) spare() *wire.Request {
	req := new(wire.Request)
	_, _ = req.Decode(c.body) // The body is this package's own encoding.
	return req
}
