package route

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A handshake costs a node as much as a hundred reads. If slow nodes made their clients dial,
// a crowd would keep them slow for good. So a router that seems to be in a crowd is patient.

const (
	// It seems so for crowdedFor after a node has shown that it runs and is short of time.
	crowdedFor = 4 * time.Second
	// It also does once no node at all has answered for aloneAfter, in which a search tries
	// every kind of way. That is how a cluster looks that starts under a crowd.
	aloneAfter = 6500 * time.Millisecond

	// All its dials but those of its reader and its way are then this far apart.
	crowdedDialGap = 4 * extraDialGap
	// A handshake that is given up has only added to the load.
	crowdedDialTimeout = 5 * time.Second
)

// crowd is what a router has seen of the load on the nodes.
type crowd struct {
	until    shard.Instant
	soughtAt shard.Instant // The last dial of a search in a crowd.
	// The first and the last of the dials since any node was heard, or zero.
	firstUnheard, lastUnheard shard.Instant
}

// busy notes a late answer to a question that takes no work, or a refused handshake.
func (c *crowd) busy(now shard.Instant) { c.until = now.Add(crowdedFor) }

func (c *crowd) heard() { c.firstUnheard = 0 }

// dialled forgets the unanswered dials of a client that has been idle since.
func (c *crowd) dialled(now shard.Instant) {
	if c.firstUnheard == 0 || now.Sub(c.lastUnheard) > DefaultTimeout {
		c.firstUnheard = now
	}
	c.lastUnheard = now
}

func (r *Router) crowded(now shard.Instant) bool {
	c := &r.crowd
	return now < c.until || r.opts.Self == "" && c.firstUnheard != 0 && c.lastUnheard.Sub(c.firstUnheard) > aloneAfter
}

// answerTime returns how long p may leave a question unanswered.
func (r *Router) answerTime(p *peer, now shard.Instant) time.Duration {
	if r.crowded(now) {
		return failedAfter + p.distance*3/2
	}
	return answerWithin + p.distance*3/2
}

// maySeek reports that a search may dial. Reads cannot use up its turns, but it uses theirs,
// since they need not look for a live node as well.
func (r *Router) maySeek(now shard.Instant) bool {
	crowded := r.crowded(now)
	if crowded && now.Sub(r.crowd.soughtAt) < crowdedDialGap/time.Duration(len(r.groups)) {
		return false
	}
	if crowded {
		r.crowd.soughtAt = now
	}
	if crowded || r.answering(now) == nil {
		r.budget.dialled = max(r.budget.dialled, now)
	}
	return true
}
