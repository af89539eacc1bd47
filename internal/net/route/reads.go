package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	maxHedgeDoubling = 4
	// Where even a quick trip is slow, hedgeDelay is within the usual spread. Hedges
	// would then keep moving readers, which adds frames and connections.
	hedgeTrips = 48

	// One pass tries this many nodes, and pauses before the next. That shows whether a
	// node, its region or the whole shard is at fault. Only in a small group does a pass
	// go on to the other followers, and then to the members.
	maxRegionTries   = 2
	maxFollowerTries = 4
	smallGroup       = 9
	// With this many nodes down and no follower in reach, a read in a large group goes on to the members too.
	desertedAfter = 3 * maxRegionTries

	// A node that lacks a quarter of its shards serves this many reviews in a row once in a hundred tries.
	probationPasses = 16

	// A position further than this past the primary's cannot be explained by a
	// takeover in progress.
	maxUncommitted = 1 << 20
)

// group is the router's view of a placement.Group.
//
// The reader changes only when it has failed, or when another node serves a read that it
// did not, a review's, or the one that begins a turn. So a failover, which makes every copy
// refuse alike, moves nobody.
type group struct {
	forwarders *forwarders // Nil until they are needed.
	order      []*peer     // By rank, and otherwise at random.
	reader     *peer
	turn       turn
	feeder     *peer         // The former reader that keeps the feeds while turns pass, or nil.
	nextChoice shard.Instant // Until then, no node is known to be better than a failed reader.
	nextReview shard.Instant
	spurned    []*peer  // Those that failed a review in this round.
	question   question // If the group is a class of gateways.
	tour       tour
	drought    drought
	backlog    backlog
}

func (g *group) longestPass() int {
	if len(g.order) <= smallGroup {
		return smallGroup
	}
	return maxFollowerTries
}

// readFrom makes p the reader. The pacer goes with the stream, since what it has learned is about the callers.
func (g *group) readFrom(p *peer) {
	if last := g.reader; last != nil && last.conn != nil && p.conn != nil {
		p.conn.pacer = last.conn.pacer
	}
	g.reader = p
}

func (r *Router) groupOf(id shard.ID) *group { return r.groups[r.Layout().Homes[id].Group] }

// Reasons not to read from a node. Each outweighs all those above it.
const (
	hostTried = 1 << iota
	zoneTried
	regionTried
	shunned
	member
	newcomer
	self
	down
)

// reluctance sums the reasons against p that hold for any call.
func (r *Router) reluctance(p *peer, now shard.Instant) (sum int) {
	if now < p.shunnedUntil {
		sum += shunned
	}
	if p.memberships > 0 && !p.unseated {
		sum += member
	}
	if r.Layout().Newcomers[p.ID] {
		sum += newcomer
	}
	if p.ID == r.opts.Self {
		sum += self
	}
	if p.failed(now) {
		sum += down
	}
	return sum
}

// choose returns the best node that is not among those tried, or nil.
func (r *Router) choose(g *group, tried []attempt, now shard.Instant) (best *peer) {
	least := 0
nodes:
	for _, p := range g.order {
		against, inRegion := r.reluctance(p, now), 0
		for _, a := range tried {
			if a.peer == p {
				continue nodes
			}
			if a.peer.Region == p.Region {
				inRegion++
			}
			if a.peer.Region == p.Region && a.peer.Zone == p.Zone && p.Zone != "" {
				against |= zoneTried
			}
			if a.peer.Host == p.Host && p.Host != "" {
				against |= hostTried
			}
		}
		if inRegion >= maxRegionTries {
			against += regionTried
		}
		if best == nil || against < least {
			best, least = p, against
		}
		if least == 0 {
			break
		}
	}
	return best
}

// reader replaces one that has failed, whether or not any read has waited long enough to see that.
func (r *Router) reader(g *group, now shard.Instant) *peer {
	if g.reader == nil {
		g.reader = r.choose(g, nil, now)
	} else if g.reader.failed(now) && now >= g.nextChoice {
		p := cmp.Or(r.lastResort(g, func(p *peer) bool { return p == g.reader }, now), r.choose(g, failedNeighbours(g, now), now))
		if p != nil && !p.failed(now) && r.mayReadFrom(g, p, now) {
			g.reader = p
		} else {
			g.nextChoice = now + hedgeStep
		}
	}
	return g.reader
}

// failedNeighbours returns the failed nodes of the reader's region as attempts, so that the next
// reader is on another host, and then in another region.
func failedNeighbours(g *group, now shard.Instant) (failed []attempt) {
	for _, p := range g.order {
		if p.Region == g.reader.Region && (p.failed(now) || p != g.reader && p.inLine()) {
			failed = append(failed, attempt{peer: p})
		}
	}
	return failed
}

func (r *Router) mayReadFrom(g *group, p *peer, now shard.Instant) bool {
	return len(g.order) <= smallGroup && !r.crowded(now) || r.mayDial(p, now)
}

// readersOf returns a shard's home. If the shard is moving and no node there is left, it
// returns the other group that keeps a copy.
func (r *Router) readersOf(id shard.ID, now shard.Instant) *group {
	home := r.Layout().Homes[id]
	g := r.groups[home.Group]
	if home.Move.Stage != "" && len(r.groups[home.Move.Other].order) > 0 && r.reader(g, now).failed(now) {
		if other := r.groups[home.Move.Other]; !r.reader(other, now).failed(now) {
			return other
		}
	}
	return g
}

// patience is how long an attempt on p may take before it counts as slow.
func patience(p *peer, verb wire.Verb, maxAge time.Duration) time.Duration {
	delay := hedgeDelay
	if p.conn != nil && p.distance == 0 {
		delay = max(delay, hedgeTrips*p.conn.trip.Usual())
	}
	if verb.IsFeed() {
		delay = followDelay
	} else if maxAge < smallAge || verb == wire.List {
		delay = smallAgeDelay
	}
	return delay + p.distance*3/2
}

func hedgeAt(now shard.Instant, patience time.Duration) shard.Instant {
	return (now.Add(patience)/hedgeStep + 1) * hedgeStep
}

func (r *Router) startRead(c *call, now shard.Instant) {
	g := r.readersOf(c.shard, now)
	p := r.reader(g, now)
	if c.verb.IsFeed() && g.feeder != nil {
		if g.feeder.rank != p.rank || r.reluctance(g.feeder, now) > 0 {
			g.feeder = p
		}
		p = g.feeder
	}
	leaves := r.send(c, p, now, c.verb == wire.Get || c.verb == wire.Scan)
	r.schedule(c, hedgeAt(leaves, patience(p, c.verb, c.maxAge)+r.ownShare()), now)
}

// hedge adds an attempt to a read that is slow, refused or rested. Only the group's
// reader may be asked without a charge to the budget.
func (r *Router) hedge(c *call, now shard.Instant) {
	if c.kept.waits() {
		r.schedule(c, c.deadline, now)
		return
	}
	if c.kept.backlog != nil && c.waiting() == 0 {
		r.leaveBacklog(c, now)
	}
	if until := c.leftAloneUntil(); now < until {
		r.schedule(c, until, now)
		return
	}
	if r.gateways != nil && now.Sub(c.began) > slowWrite {
		r.questionGateway(c.shard, now)
	}
	if r.dozes(c, now) {
		return
	}
	p := r.reader(r.readersOf(c.shard, now), now)
	if c.search != nil && c.search.nextPass != 0 {
		r.searchLogs(c, now)
		return
	} else if !c.tried(p) {
		if !r.mayRetry(c, now) {
			c.passing = false
			return
		}
		if c.isLateRead(now) && c.kept.backlog == nil && !c.passing { // The others wait for what a passing read finds.
			r.keepBack(c, now)
			return
		}
	} else if p = r.affordable(c, r.nextInPass(c, now), now); p == nil {
		r.endPass(c, now)
		return
	}
	doublings := min(max(c.waiting()-1, 0), maxHedgeDoubling)
	r.schedule(c, hedgeAt(r.send(c, p, now, false), patience(p, c.verb, c.maxAge)<<doublings), now)
}

// affordable returns the node that a read may ask next, and charges the budget. That is p, or if p
// would take a dial that the read may not make, one that needs none. It is nil if the read must wait.
func (r *Router) affordable(c *call, p *peer, now shard.Instant) *peer {
	if p == nil || p.conn == nil && !r.worthADial(c, now) {
		return nil
	}
	// A pass that has begun goes first, or a small budget would never reach another region.
	g, reserve := r.groupOf(c.shard), 0
	if len(c.attempts) == 1 && c.waiting() == 0 {
		reserve = g.longestPass()
	}
	paid := c.paid
	if c.paid = false; !paid && !r.budget.has(reserve, now) {
		return nil
	}
	if p.conn == nil && (r.crowded(now) && c.awaits(g.reader, now) || !r.mayReadFrom(g, p, now)) { // In a crowd, every node is slow.
		p = r.chooseOpen(c, now)
	}
	if p != nil && !paid {
		r.budget.spend(now)
	}
	return p
}

// chooseOpen is choose, among the healthy nodes that need no dial. Only a stale copy of a small group sends a read to a member.
// After an outage the members serve first, and a large group's reads would take the time that they need for its writes.
func (r *Router) chooseOpen(c *call, now shard.Instant) *peer {
	g, least := r.readersOf(c.shard, now), member
	if len(g.order) <= smallGroup && c.waiting() == 0 && c.last != nil && c.last.Code == wire.Stale {
		least = newcomer
	}
	unfit := func(p *peer) bool { return p.conn == nil || !p.conn.greeted || r.reluctance(p, now) >= least }
	return r.choose(&group{order: slices.DeleteFunc(slices.Clone(g.order), unfit)}, c.attempts, now)
}

// awaits reports that p has neither refused c nor failed.
func (c *call) awaits(p *peer, now shard.Instant) bool { return c.open(p) != nil && !p.failed(now) }

// worthADial reports that a read is worth a new connection. One that is only slow is not before it has waited
// dialAfter, or a silent reader's reads have between them, which takes a busy client no time. In a crowd, the reader must have been silent for that long.
func (r *Router) worthADial(c *call, now shard.Instant) bool {
	reader := r.groupOf(c.shard).reader
	if !c.awaits(reader, now) {
		return true
	}
	waited, silent := now.Sub(c.began), time.Duration(0)
	if n := reader.conn; c.young {
		waited -= 2 * smallAgeDelay
	} else if n.greeted && n.owedFrom != 0 {
		silent = now.Sub(n.owedFrom)
	}
	if r.crowded(now) {
		return silent >= dialAfter
	}
	return max(waited, silent*time.Duration(r.openReads)) >= dialAfter
}

// nextInPass returns the node for a read's next attempt, or nil if its pass is over.
func (r *Router) nextInPass(c *call, now shard.Instant) *peer {
	if primary := r.primary(c.shard); c.otherFarBehind && primary != nil && !c.tried(primary) {
		return primary // Only it can say that the position does not exist.
	}
	g := r.readersOf(c.shard, now)
	var p *peer
	if g.reader.inLine() {
		p = r.pastLine(c, g, now)
	} else if last := r.lastResort(g, c.tried, now); last != nil {
		p = last
	} else if len(c.attempts) < g.longestPass() {
		p = r.choose(g, c.attempts, now)
	}
	// Members carry the writes, so the followers' overload must not spill onto them.
	if p != nil && p.memberships > 0 && (c.overloads > 0 || c.gate != nil && c.gate.limited(now) && c.waiting() > 0) {
		return nil
	}
	return p
}

// lastResort returns a member for a read whose large group seems to have no follower left, or nil.
// To dial every follower first would take far longer than the read may.
func (r *Router) lastResort(g *group, tried func(*peer) bool, now shard.Instant) *peer {
	if len(g.order) <= smallGroup || g.drought.since == 0 || now.Sub(g.drought.since) < tourAfter || r.crowded(now) {
		return nil
	}
	var untried *peer
	lost := 0
	for _, p := range g.order {
		switch {
		case p.down:
			lost++
		case p.memberships == 0 && p.conn != nil:
			return nil
		case p.memberships > 0 && !p.failed(now) && !tried(p) && p.ID != r.opts.Self:
			untried = cmp.Or(untried, p)
		}
	}
	if lost < desertedAfter {
		return nil
	}
	return untried
}

// endPass makes a read wait, and then start over with the nodes that refused.
func (r *Router) endPass(c *call, now shard.Instant) {
	if c.search != nil {
		r.searchLogs(c, now)
		return
	}
	// A copy that still lacks a real position after shard.MaxAge would be stale instead.
	if c.last != nil && c.last.Code == wire.Behind && now.Sub(c.began) > shard.MaxAge {
		r.fail(c, c.last)
		return
	}
	// A tie between clocks may last for days, and reads that waited it out would take the room of those of other keys.
	if c.last != nil && c.last.ComesFromTie() && c.waiting() == 0 && now.Sub(c.began) > troubledAfter {
		r.fail(c, c.last)
		return
	}
	r.visitNext(c, now)
	c.passing = false
	if c.newPass(); c.waiting() > 0 {
		r.pause(c, firstReadPause, now)
	} else if c.last != nil && c.last.Code == wire.Stale && c.maxAge == shard.MaxAge {
		r.rest(c, maxPause, now) // A copy that has had no proof for seconds will hardly have one in a moment.
	} else {
		r.rest(c, firstReadPause, now)
	}
}

func (r *Router) readRefused(c *call, p *peer, response *wire.Response, now shard.Instant) {
	if p.gateway {
		r.gatewayRefused(c, p, response, now)
		return
	}
	c.noteLacking(p)
	if response.Code == wire.Stale && c.maxAge == shard.MaxAge && !response.ComesFromTie() {
		p.refusesSince = cmp.Or(p.refusesSince, now)
	}
	if response.Code == wire.Behind && c.after > response.Position+maxUncommitted {
		// The primary is only a belief, so its word needs a second copy to agree.
		if p == r.primary(c.shard) {
			c.primaryFarBehind = true
		} else {
			c.otherFarBehind = true
		}
	}
	if response.Code == wire.Behind && (response.Uncommitted || c.primaryFarBehind && c.otherFarBehind) {
		r.fail(c, c.last)
		return
	}
	r.hedge(c, now)
}

// readServed moves the group to p if p served what the reader was asked first.
func (r *Router) readServed(c *call, p *peer, now shard.Instant) {
	g := r.groupOf(c.shard)
	if c.kept.leftAt != 0 {
		r.lateReadServed(c, p, now)
	}
	if c.verb.IsFeed() && p != g.feeder && c.tried(g.feeder) {
		g.feeder = nil
	}
	if len(c.attempts) > 1 && c.attempts[0].peer == g.reader && p != g.reader && slices.Contains(g.order, p) {
		if p.Zone != g.reader.Zone {
			g.nextReview = now // The rest of the zone may be well.
		}
		g.reader.shunnedUntil = now.Add(shunFor)
		g.readFrom(p)
	}
	if g.drought.since != 0 {
		r.endDrought(g, p, now)
	}
}

// review brings a group back to the first node in its order that is well, so clients
// stay spread as they were drawn. It tries that node with a spare copy of a real read,
// so no caller waits on it.
func (r *Router) review(req *wire.Request, now shard.Instant) {
	g := r.groupOf(req.Shard)
	if now < g.nextReview || g.reader == nil || r.readsNeedDials(g, now) {
		return
	}
	g.nextReview = now.Add(reviewEvery)
	r.keepWayOutOfZone(g, req, now)
	best := r.challenger(g, now)
	if best == nil && len(g.spurned) > 0 {
		g.spurned = nil
		best = r.challenger(g, now)
	}
	if best != nil && (g.reader.failed(now) || r.crowded(now)) && !r.mayReadFrom(g, best, now) {
		best = r.secondChance(g, now)
	}
	if best == nil {
		return
	}
	within := patience(best, req.Verb, req.MaxAge)
	if r.relieves(best, g.reader, now) { // On full machines no follower is prompt, least of all with a handshake.
		within += failedAfter
	}
	r.askWithin(req, best, within, now, func(result *Result) {
		switch now := r.now(); {
		case result.Err != nil:
			best.passes, best.shunnedUntil, g.spurned = 0, now.Add(shunFor), append(g.spurned, best)
		case !g.passed(best, now) && r.budget.has(g.longestPass(), now):
			r.budget.spend(now)
			g.nextReview = now
		}
	})
}

// relieves reports that p would take reads off a member, which needs its time for writes.
func (r *Router) relieves(p, reader *peer, now shard.Instant) bool {
	return r.reluctance(reader, now)&^r.reluctance(p, now)&member != 0
}

// secondChance returns a follower that has failed a review, needs no dial and would relieve a member, or nil.
func (r *Router) secondChance(g *group, now shard.Instant) *peer {
	for _, p := range g.spurned {
		if p.conn != nil && now >= p.shunnedUntil && r.relieves(p, g.reader, now) {
			return p
		}
	}
	return nil
}

// keepWayOutOfZone keeps a connection to the follower that a read would try next, if that is in another zone. A zone's
// loss usually takes a member too, and the first read on a new connection would then wait for the sync set's repair (R4).
func (r *Router) keepWayOutOfZone(g *group, req *wire.Request, now shard.Instant) {
	if r.opts.Zone == "" || g.reader.gateway || r.crowded(now) {
		return
	}
	if n := g.reader.conn; n == nil || !n.greeted { // A hedge would take the read to whichever handshake ends first.
		return
	}
	p := r.choose(g, []attempt{{peer: g.reader}}, now)
	if p == nil || p.Region != g.reader.Region || p.Zone == g.reader.Zone || r.reluctance(p, now) > 0 {
		return
	}
	if unused := p.conn == nil || now.Sub(p.triedAt) > spareIdle/2; unused && r.mayDial(p, now) {
		r.askWithin(req, p, maxSilence, now, func(*Result) {})
	}
}

// passed notes that p has served a spare read, and reports whether that has made it the reader. A node that
// has failed lately may be catching up shard by shard, so it must serve a run of them.
func (g *group) passed(p *peer, now shard.Instant) bool {
	p.passes++
	if p.passes < probationPasses && p.shunnedUntil != 0 && now.Sub(p.shunnedUntil) <= probationFor {
		return false
	}
	g.readFrom(p)
	p.passes, p.refusesSince = 0, 0
	return true
}

// challenger returns the best node that beats the reader, or nil. Each gets one turn
// a round, or those that stay stale would keep a healthy one from ever being tried.
func (r *Router) challenger(g *group, now shard.Instant) *peer {
	// A node that has failed comes back only by answering, so it must be asked.
	against := func(p *peer) int { return r.reluctance(p, now) &^ down }
	left := slices.DeleteFunc(slices.Clone(g.order), func(p *peer) bool { return p == g.reader || slices.Contains(g.spurned, p) })
	if len(left) == 0 {
		return nil
	}
	best := slices.MinFunc(left, func(a, b *peer) int { return against(a) - against(b) })
	gain := r.reluctance(g.reader, now) - against(best)
	if gain < 0 || gain == 0 && slices.Index(g.order, best) > slices.Index(g.order, g.reader) {
		return nil
	}
	return best
}
