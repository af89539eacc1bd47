package route

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// logSearch is a feed's search for a log that holds its position, once one copy has said
// Trimmed. Each log starts where its copy's last snapshot or trimming left it, so no
// copy speaks for another.
type logSearch struct {
	lacking  map[*peer]bool // Those that have said that they do not hold the position.
	refusal  Error          // The last Trimmed.
	nextPass shard.Instant  // Zero until the read's usual pass is over.
}

// noteLacking takes p's refusal of a read.
func (c *call) noteLacking(p *peer) {
	if c.last.Code == wire.Trimmed && c.search == nil {
		c.search = &logSearch{lacking: map[*peer]bool{}}
	}
	switch {
	case c.last.Code == wire.Trimmed:
		c.search.lacking[p], c.search.refusal = true, *c.last
	case c.last.Code == wire.NoCopy && c.search != nil && p.memberships == 0: // From a member, it means that the shard has moved.
		c.search.lacking[p] = true
	}
}

// searchLogs asks every copy that may still hold the position. They are asked together
// and outside the budget, which would not reach all of a large group in time.
func (r *Router) searchLogs(c *call, now shard.Instant) {
	s, nodes := c.search, r.groupOf(c.shard).order
	if !slices.ContainsFunc(nodes, func(p *peer) bool { return !s.lacking[p] }) {
		r.fail(c, &s.refusal)
		return
	}
	if now >= s.nextPass {
		if witness := r.peers[s.refusal.Node]; s.nextPass != 0 && witness != nil {
			c.newPass()
			// A node that does not answer may no longer be a member. See searchEnded.
			r.ask(&wire.Request{Verb: wire.Locate, Shard: c.shard}, witness, now, func(*Result) {})
		}
		for _, p := range nodes {
			if !s.lacking[p] && !c.tried(p) {
				r.send(c, p, now, false)
			}
		}
		s.nextPass = now.Add(pollEvery)
	}
	r.schedule(c, s.nextPass, now)
}

// searchEnded returns the failure of a search that some copies never answered. Followers
// that let the whole timeout pass count as lost, or one dead machine would keep every such
// feed from ever starting afresh. Members do not, since a lost member is replaced.
func (r *Router) searchEnded(c *call, now shard.Instant) *Error {
	unheard := func(m shard.Member) bool { return !c.search.lacking[r.peers[m.Node]] }
	// A gateway may have been given only the end of a timeout.
	if now >= c.endsAt() && now.Sub(c.began) >= answerWithin && !slices.ContainsFunc(r.syncSets[c.shard].Members, unheard) {
		return &c.search.refusal
	}
	return refuse(wire.Unavailable, "some logs no longer hold position %d, and the others have not answered", c.after+1)
}
