package route

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/layouts"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A handshake costs a node as much as a hundred reads. If busy nodes made their clients dial, a crowd would
// keep them busy for good. So a router keeps its places in the lines of its readers and ways, and makes
// few other dials. It never stops making them, since anybody can send a notice.

// crowd is what a router has seen of the load on the nodes.
type crowd struct {
	until  shard.Instant
	home   bool          // It has come home since any node last greeted it.
	homeAt shard.Instant // When it last did. No way is to blame for the time before.
}

// busy notes a late answer to a question that takes no work, or a line.
func (c *crowd) busy(now shard.Instant) { c.until = now.Add(crowdedFor) }

func (r *Router) crowded(now shard.Instant) bool { return now < r.crowd.until }

func (p *peer) inLine() bool { return p.conn != nil && p.conn.noticedAt != 0 && !p.conn.greeted }

// leftLineWithin is for a connection that has been greeted.
func (n *connection) leftLineWithin(d time.Duration, now shard.Instant) bool {
	return n.noticedAt != 0 && now.Sub(n.noticedAt) < d
}

// spare reports that p may turn a dial away. The router waits for another node, or it is one
// of a crowd, p is a member, and a follower could speak for it.
func (r *Router) spare(p *peer, now shard.Instant) bool {
	hasFollower := func(g *group) bool {
		return slices.Contains(g.order, p) && slices.ContainsFunc(g.order, func(q *peer) bool { return q.conn != nil && r.mayForward(q) })
	}
	return (r.inLine() || p.memberships > 0 && r.crowded(now) && slices.ContainsFunc(r.groups, hasFollower)) && !r.needs(p)
}

func (r *Router) inLine() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.peers)), (*peer).inLine)
}

// readsNeedDials reports that the few dials of a client in a crowd must not go to mere reviews.
func (r *Router) readsNeedDials(g *group, now shard.Instant) bool {
	return g.drought.since != 0 && r.crowded(now)
}

// nextRedial returns the gap after a dial that is about to be made. It doubles while dials fail. If no node
// answers at all, it grows further: a cluster that starts takes seconds to serve, and has no time for a crowd's dials.
func (r *Router) nextRedial(p *peer, now shard.Instant) time.Duration {
	if p.redial >= maxPause && r.opts.Self == "" && !r.opts.Operator && r.answering(now) == nil {
		return min(2*p.redial, longestRedial)
	}
	return min(max(2*p.redial, redialGap), maxPause)
}

// noticed takes a node's word that a dial waits in its line.
func (r *Router) noticed(p *peer, n *connection, notice link.Notice) {
	r.mu.Lock()
	defer r.unlock()
	now := r.now()
	if p.conn == n && p.down && !r.crowd.home && r.answering(now) == nil {
		r.comeHome(now) // Which may end this very dial.
	}
	if p.conn != n {
		return
	}
	needed, second := r.needs(p), n.noticedAt == 0 && r.inLine()
	n.notice, n.noticedAt, n.owedFrom = notice, cmp.Or(n.noticedAt, now), 0
	p.down, p.toldToWaitAt = false, now
	if now.Sub(n.noticedAt) > stallFor {
		r.reviseOrRefresh(now)
	}
	if !needed || second || notice == link.Moving || r.crowded(now) { // One node that starts is no sign of a crowd.
		r.crowd.busy(now)
	}
	if second {
		r.budget.dialled = max(r.budget.dialled, now)
	}
	if !needed && notice == link.Closed {
		r.drop(p, layouts.ErrAskedToWait, now)
	}
}

// answerTime returns how long p may leave a question unanswered.
func (r *Router) answerTime(p *peer, now shard.Instant) time.Duration {
	if r.crowded(now) {
		return failedAfter + p.distance*3/2
	}
	return answerWithin + p.distance*3/2
}

// needs reports that p is a reader or a way, or that a caller has named it.
func (r *Router) needs(p *peer) bool {
	return slices.ContainsFunc(r.groups, func(g *group) bool { return g.reader == p }) ||
		slices.ContainsFunc(slices.Collect(maps.Keys(r.searches)), func(at leg) bool { return at.way == p }) ||
		slices.ContainsFunc(r.waitingFor(p), func(c *call) bool { return !c.own && (c.verb == wire.Change || c.plan.Node != "") })
}

// comeHome follows the first sign of life after an outage of every node. Who has failed until then is
// old news, and would scatter a crowd over far regions and the members.
func (r *Router) comeHome(now shard.Instant) {
	r.crowd.home, r.crowd.homeAt = true, now
	for _, p := range r.peers {
		p.down, p.shunnedUntil = false, 0
	}
	for _, g := range r.groups {
		if g.reader != nil {
			g.reader = r.choose(g, nil, now)
		}
	}
	for _, s := range r.searches {
		r.endSearch(s)
	}
}

// engagedAt returns when p was last tried, or kept an attempt in its line.
func (p *peer) engagedAt() shard.Instant { return max(p.triedAt, p.toldToWaitAt) }
