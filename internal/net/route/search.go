package route

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A write that is slow, refused or given up leaves a debt, which outlives its call. While a
// shard has one, the router searches on its own clock, so a caller's timeout does not matter.
//
// A crowd that searched in a stall would bury the members. So the search first asks the
// forwarder, which finds out once for all its clients whether another way could do better.

// maxTried bounds the other ways that a search keeps probing.
const maxTried = 6

// debt is a shard's writes since the last that got through.
type debt struct {
	search      *search // Nil if there is no debt.
	since, last shard.Instant
	givenUp     bool   // Some caller has.
	refusal     *Error // What a node has said to a probe, or nil.
}

// leg is what the shards of one search had in common when they fell into debt.
type leg struct{ way, primary *peer }

// search looks for a way that works.
type search struct {
	leg
	shards []shard.ID // May name some whose debt has ended.
	timer  *time.Timer
	ended  bool

	// What is known of the way.
	verdict
	unfit     bool          // It has said that it cannot take the writes.
	askedAt   shard.Instant // Of the open question, or zero.
	passedAt  shard.Instant // When the last question to be answered was asked. All that went before it has arrived.
	nextAsk   shard.Instant
	probing   map[*peer]bool
	tried     []*peer // The other ways, oldest first.
	dialled   []*peer // Those of them whose connections are the search's own.
	dialledAt shard.Instant
	turn      int
	nextTurn  shard.Instant
	found     *peer // Another way that has worked.
	foundAt   shard.Instant
}

// owe notes that a write has not got through. If unfit, its way has said that it cannot take it.
func (r *Router) owe(c *call, unfit bool, now shard.Instant) {
	if r.opts.Forwarder || c.verb != wire.Change || c.gate == nil || r.ctx.Err() != nil {
		return
	}
	if r.gateways != nil {
		r.questionGateway(c.shard, now)
		return
	}
	g, at := &r.gates[c.shard], leg{r.wayOf(c.shard), r.primary(c.shard)}
	if at.way == nil {
		return
	}
	if g.debt.search == nil || g.debt.search.way != at.way {
		s := r.searches[at]
		if s == nil {
			s = r.newSearch(at)
		}
		if !slices.Contains(s.shards, c.shard) {
			s.shards = append(s.shards, c.shard)
		}
		g.debt = debt{search: s, since: max(c.began, g.deliveredAt, r.crowd.homeAt)}
	}
	g.debt.last, g.debt.givenUp = now, g.debt.givenUp || now >= c.endsAt()
	if s := g.debt.search; unfit && !s.unfit {
		s.unfit = true
		s.timer.Reset(0)
	}
}

// paid ends a shard's debt, since its way works.
func (r *Router) paid(id shard.ID, now shard.Instant) {
	r.gates[id].deliveredAt, r.gates[id].debt = now, debt{}
}

func (r *Router) newSearch(at leg) *search {
	s := &search{leg: at, probing: map[*peer]bool{}}
	s.timer = time.AfterFunc(0, func() {
		r.mu.Lock()
		defer r.unlock()
		r.pursue(s, r.now())
	})
	r.searches[at] = s
	return s
}

// owed drops the shards that need no search, and returns the start of the oldest debt, or zero.
// A client that has stopped writing is owed nothing.
func (r *Router) owed(s *search, now shard.Instant) (since shard.Instant) {
	s.shards = slices.DeleteFunc(s.shards, func(id shard.ID) bool {
		d := &r.gates[id].debt
		if d.search == s && (r.wayOf(id) != s.way || now.Sub(d.last) > DefaultTimeout) {
			*d = debt{}
		}
		if d.search == s && (since == 0 || d.since < since) {
			since = d.since
		}
		return d.search != s
	})
	return since
}

// pursue is one beat of a search.
func (r *Router) pursue(s *search, now shard.Instant) {
	if s.ended {
		return
	}
	since := r.owed(s, now)
	if since == 0 || r.ctx.Err() != nil {
		r.endSearch(s)
		return
	}
	// One shard may be down for a reason of its own, so each beat draws another.
	id, age := s.shards[rand.N(len(s.shards))], now.Sub(since)
	s.timer.Reset(nextBeat(max(age, 2*slowWrite), now, r.phase).Sub(now))
	gone := r.wayIsGone(s, now)
	if age < slowWrite && !gone {
		return
	}
	if p := r.groupOf(id).reader; s.way.inLine() && p != nil && p.conn != nil && p.conn.greeted && r.mayForward(p) {
		// That takes no dial. But lines that opened together end together, and each follower that forwards costs the primary.
		if !p.conn.leftLineWithin(forwardFor, now) || !r.crowded(now) {
			r.take(s, id, p, now)
		}
		return
	}
	r.questionWay(s, id, now)
	stalled := !gone && s.outlook == wire.Stalled
	switch {
	case !r.doubts(s, id, age, now):
		s.found = nil
	case s.found != nil && (!stalled || now.Sub(s.foundAt) >= returnFor):
		r.take(s, id, s.found, now)
	default:
		r.tryOthers(s, id, stalled, now)
	}
}

// wayIsGone reports that the way does not even answer, or is of no use.
func (r *Router) wayIsGone(s *search, now shard.Instant) bool {
	n := s.way.conn
	return s.unfit || s.way.down || s.askedAt != 0 && n != nil && now.Sub(max(s.askedAt, n.lastSign())) > r.answerTime(s.way, now)
}

// endsAtPrimary reports that the way is no forwarder. The client may have learnt that since the search began.
func (r *Router) endsAtPrimary(s *search) bool {
	return s.way == s.primary || slices.ContainsFunc(s.shards, func(id shard.ID) bool { return r.primary(id) == s.way })
}

// doubts reports that another way may do better.
func (r *Router) doubts(s *search, id shard.ID, age time.Duration, now shard.Instant) bool {
	n := s.way.conn
	switch {
	case r.wayIsGone(s, now):
		return true
	case n == nil || !n.greeted: // A dial has its own limit, and another would cost another handshake.
		return age > stallFor
	case n.leftLineWithin(stallFor, now) && s.outlook != wire.CutOff: // It has had the writes only since its line.
		return false
	case n.flowing(now) && s.passedAt <= now.Add(-age): // The oldest write may not have arrived yet.
		return false
	case s.way == r.primary(id): // One that still confirms other writes is only slow, and every way ends there.
		return age > stallFor || min(age, now.Sub(s.way.deliveredAt)) > trustPrimaryFor
	}
	return s.outlook == wire.CutOff || s.outlook != wire.Reached && age > stallFor
}

// questionWay asks the way how it fares, and probes it if callers give up before it could answer.
func (r *Router) questionWay(s *search, id shard.ID, now shard.Instant) {
	p := s.way
	if p.conn != nil && p.conn.greeted && s.askedAt == 0 && now >= s.nextAsk {
		question := &wire.Request{Verb: wire.Locate, Shard: id}
		if p != r.primary(id) {
			question.Verb = wire.Reach
		}
		s.askedAt, s.nextAsk = now, now.Add(r.answerTime(p, now)-p.distance*3/2)
		r.askWithin(question, p, MaxWriteTimeout, now, func(result *Result) {
			s.askedAt, s.verdict = 0, verdict{}
			if result.Err == nil {
				s.passedAt = now
			}
			if result.Err == nil && r.now().Sub(now) > answerWithin+p.distance*3/2 {
				r.crowd.busy(r.now())
			}
			if result.Err == nil && question.Verb == wire.Reach {
				s.verdict, s.unfit = verdict{result.Response.Outlook, result.Response.Via}, false
			}
		})
	}
	if g := &r.gates[id]; s.probing[p] || r.peers[p.ID] != p || !g.debt.givenUp && g.writes.open.Load() > 0 {
		return
	}
	s.probing[p] = true
	r.probe(id, p, now, func(result *Result) {
		if delete(s.probing, p); result.Err == nil && !s.ended {
			s.unfit, s.found = false, nil
			if r.gates[id].debt.search == s {
				r.paid(id, r.now())
			}
		}
	})
}

// tryOthers probes the ways that are open, and one more if its turn has come.
func (r *Router) tryOthers(s *search, id shard.ID, stalled bool, now shard.Instant) {
	if s.way == s.primary && s.tried == nil { // Members that have named a new primary before can do so at once.
		s.tried = slices.DeleteFunc(r.members(id), func(p *peer) bool { return p == s.way || p.conn == nil })
	}
	if p := r.openAbroad(s, id); p != nil && !slices.Contains(s.tried, p) {
		s.tried = append(s.tried, p)
	}
	if p := r.peers[s.via]; now >= s.nextTurn || p != nil && !slices.Contains(s.tried, p) && s.turn < maxTried {
		r.takeTurn(s, id, stalled, now)
	}
	for _, p := range s.tried {
		if p.conn != nil && r.peers[p.ID] == p {
			r.tryWay(s, id, p, now)
		}
	}
}

// openAbroad returns the nearest follower outside the way's region that needs no dial, or nil. If
// that region is at fault, the client's reads or its other shards have often left it already.
func (r *Router) openAbroad(s *search, id shard.ID) *peer {
	for _, p := range r.forwardersOf(id).far {
		if p.conn != nil && p.conn.greeted && p.Region != s.way.Region && r.mayForward(p) {
			return p
		}
	}
	return nil
}

func (r *Router) takeTurn(s *search, id shard.ID, stalled bool, now shard.Instant) {
	ways := r.otherWays(s, id, stalled)
	if len(ways) == 0 {
		return
	}
	// The one that has waited longest goes next, so all come round again.
	p := slices.MinFunc(ways, func(a, b *peer) int { return slices.Index(s.tried, a) - slices.Index(s.tried, b) })
	urgent := s.turn == 1 && s.way.inLine() // A member must have had its turn well within ten seconds (P5).
	if p.conn == nil && r.crowded(now) && !urgent && now.Sub(s.dialledAt) < crowdedDialGap {
		return
	}
	if s.turn++; s.turn > maxTried {
		r.reviseOrRefresh(now)
	}
	if s.nextTurn = now.Add(extraDialGap); s.turn >= maxTried && r.answering(now) != nil {
		s.nextTurn = now.Add(calmDialGap) // A node that answers will tell of any change.
	}
	s.tried = append(slices.DeleteFunc(s.tried, func(q *peer) bool { return q == p }), p)
	if len(s.tried) > maxTried {
		r.release(s, s.tried[0])
		s.tried = s.tried[1:]
	}
	if p.conn == nil {
		s.dialled, s.dialledAt = append(slices.DeleteFunc(s.dialled, func(q *peer) bool { return q == p }), p), now
	}
	r.tryWay(s, id, p, now)
	if r.wayIsGone(s, now) && r.mayForward(p) {
		// Any forwarder is better than none, and a crowd must come to rest on one even in a stall.
		// The primary is left only for a way that has worked.
		r.askWithin(&wire.Request{Verb: wire.Locate, Shard: id}, p, maxSilence, now, func(result *Result) {
			if now := r.now(); result.Err == nil && result.Response.Config.Epoch != 0 && !r.endsAtPrimary(s) && r.mayForward(p) && r.wayIsGone(s, now) {
				r.take(s, id, p, now)
			}
		})
	}
}

// otherWays returns one way of each kind, since those of a kind tend to fail together: the one that
// the forwarder has named, a near follower from another zone if there is one,
// one in another region, one of the group that the shard is
// leaving or joining, the members, and later any other holder, from a new region if there is one.
// In a stall, the forwarder has answered for the followers.
func (r *Router) otherWays(s *search, id shard.ID, stalled bool) (ways []*peer) {
	draw := func(kind []*peer) {
		kind = slices.DeleteFunc(kind, func(p *peer) bool { return p == s.way || slices.Contains(ways, p) })
		if i := slices.IndexFunc(kind, func(p *peer) bool { return !p.down }); len(kind) > 0 {
			if i < 0 {
				i = rand.N(len(kind))
			}
			ways = append(ways, kind[i])
		}
	}
	// A kind's next node waits until every kind has had its turn.
	drawOnce := func(kind []*peer) {
		if i := slices.IndexFunc(kind, func(p *peer) bool { return slices.Contains(s.tried, p) }); i >= 0 {
			kind = kind[i : i+1]
		}
		draw(kind)
	}
	if p := r.peers[s.via]; p != nil {
		draw([]*peer{p})
	}
	if f := r.forwardersOf(id); !stalled {
		if far := r.fitToForward(f.far); !s.way.inLine() || len(far) == 0 { // Its neighbours may have started with it.
			near := r.fitToForward(f.near)
			slices.SortStableFunc(near, func(a, b *peer) int { return placement.First(a.Zone != s.way.Zone, b.Zone != s.way.Zone) })
			drawOnce(near)
		}
		drawOnce(r.fitToForward(f.far))
		drawOnce(r.peersOf(r.Layout().Guests(id)))
	}
	for _, p := range r.members(id) {
		draw([]*peer{p})
	}
	if s.turn >= len(ways) && s.turn%2 == 0 {
		rest := r.peersOf(r.Layout().Keepers(id))
		rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		if abroad := slices.DeleteFunc(slices.Clone(rest), func(p *peer) bool { return inRegionOf(s.tried, p) }); len(abroad) > 0 {
			rest = abroad
		}
		draw(rest)
	}
	return ways
}

// tryWay probes another way, unless a probe is on it.
func (r *Router) tryWay(s *search, id shard.ID, p *peer, now shard.Instant) {
	if s.probing[p] {
		return
	}
	s.probing[p] = true
	r.probe(id, p, now, func(result *Result) {
		switch delete(s.probing, p); {
		case s.ended:
		case result.Err == nil && r.wayIsGone(s, r.now()):
			r.take(s, id, p, r.now())
		case result.Err == nil && s.found == nil:
			s.found, s.foundAt = p, r.now()
			s.timer.Reset(0)
		case result.Err != nil && s.turn <= maxTried && (result.Err.Code == wire.NoCopy || costNothing(result.Err) || result.Err.isDenial()):
			s.nextTurn = 0
			s.timer.Reset(0)
		}
	})
}

// take ends a search. All of the group's shards on its way go to p, except those that the
// way has served meanwhile.
func (r *Router) take(s *search, sought shard.ID, p *peer, now shard.Instant) {
	if s.ended || r.peers[p.ID] != p {
		s.found = nil
		return
	}
	since, gone := r.owed(s, now), r.wayIsGone(s, now) && !s.unfit
	d := &detour{via: p, sought: sought}
	for id := range shard.ID(len(r.gates)) {
		g := &r.gates[id]
		if r.groupOf(id) == r.groupOf(sought) && r.wayOf(id) == s.way && (gone || g.debt.search != nil || g.deliveredAt <= since) {
			g.detour, g.debt, g.writes.outage = d, debt{}, outage{}
		}
	}
	p.owesSince = 0
	r.reroute(func(id shard.ID) bool { return r.gates[id].detour == d }, now)
	r.endSearch(s)
}

// endSearch hangs up on the ways that have not answered. A member that was stopped then finds
// closed sockets, which cost it no handshake. The others stay open, so that the next search needs none.
func (r *Router) endSearch(s *search) {
	s.ended = true
	s.timer.Stop()
	delete(r.searches, s.leg)
	for _, id := range s.shards {
		if d := &r.gates[id].debt; d.search == s {
			*d = debt{}
		}
	}
	for _, p := range s.tried {
		if p.conn != nil && !p.conn.greeted {
			r.release(s, p)
		}
	}
}

func (r *Router) release(s *search, p *peer) {
	wanted := func(other *search) bool { return other != s && (other.way == p || slices.Contains(other.tried, p)) }
	if slices.Contains(s.dialled, p) && !slices.ContainsFunc(slices.Collect(maps.Values(r.searches)), wanted) {
		r.hangUp(p)
	}
}
