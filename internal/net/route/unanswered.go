package route

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// unansweredWrites is how long a primary has had a forwarder's writes, and answered none of them.
type unansweredWrites struct {
	since   shard.Instant // Zero if it has answered since the last was sent.
	lastAt  shard.Instant // When a write was last known to wait for it.
	shard   shard.ID      // Of the last.
	listed  bool
	probing bool // Through a secondary.
}

// oweAnswer notes that a forwarder has a write for p.
func (r *Router) oweAnswer(p *peer, id shard.ID, now shard.Instant) {
	u := &p.unanswered
	if u.since == 0 {
		u.since = now
	}
	u.lastAt, u.shard = now, id
	if !u.listed {
		u.listed = true
		r.owing = append(r.owing, p)
	}
}

// Unanswered returns for how long writes have waited for each primary that has answered none meanwhile.
// It is for a forwarder, and must be called several times a second.
func (r *Router) Unanswered() (waited map[shard.NodeID]time.Duration) {
	r.mu.Lock()
	defer r.unlock()
	now := r.now()
	r.owing = slices.DeleteFunc(r.owing, func(p *peer) bool {
		u := &p.unanswered
		if p.inFlight > 0 {
			u.lastAt = now
		}
		uploads := p.conn != nil && p.conn.flowing(now) // A large write may not have arrived yet.
		if uploads && u.since != 0 {
			u.since = u.lastAt
		}
		if u.since == 0 || p.leads == 0 || now.Sub(u.lastAt) > forwardFor {
			*u = unansweredWrites{probing: u.probing}
			return true
		}
		if waited == nil {
			waited = map[shard.NodeID]time.Duration{}
		}
		waited[p.ID] = u.lastAt.Sub(u.since)
		return false
	})
	for _, p := range r.owing {
		if waited[p.ID] > troubledAfter {
			r.showSecondary(p, now)
		}
	}
	return waited
}

// showSecondary gives a secondary a write for p too. If that stays unanswered as well, the secondary takes over (S16).
// It needs no dial, which members that recover could ill afford.
func (r *Router) showSecondary(p *peer, now shard.Instant) {
	u, members := &p.unanswered, r.members(p.unanswered.shard)
	open := slices.IndexFunc(members, func(m *peer) bool { return m != p && m.conn != nil && m.conn.greeted })
	isMember := slices.ContainsFunc(members, func(m *peer) bool { return m.ID == r.opts.Self })
	if u.probing || open < 0 || isMember {
		return
	}
	u.probing = true
	r.probe(u.shard, members[open], now, func(*Result) { u.probing = false })
}
