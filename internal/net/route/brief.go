package route

import (
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A Redis client may leave at any time, send its write elsewhere, and go on. An attempt that the network
// holds cannot be called back then. So such a write's attempts are brief: a node refuses one that comes
// late, and it is repeated only if it is still wanted. A node that answers, but slowly, gets the full time.

// primaryUnheard ends the reason of a forwarder that gives an attempt up in silence. The network may be holding
// that attempt, so the refusal is no slow answer. Every version of the wire protocol can carry it.
const primaryUnheard = "; the forwarder does not hear the primary"

// briefs is what a router knows of its brief attempts on one node.
type briefs struct {
	openBytes int
	slowAt    shard.Instant // When the node last took so long over one that others could fail.
}

func (r *Router) briefsOn(p *peer) *briefs {
	if r.briefs[p.ID] == nil {
		if r.briefs == nil {
			r.briefs = map[shard.NodeID]*briefs{}
		}
		r.briefs[p.ID] = new(briefs)
	}
	return r.briefs[p.ID]
}

// limitAttempt sets the time by which the attempt must start that has just been queued for p.
func (r *Router) limitAttempt(c *call, p *peer, now shard.Instant) {
	if c.startBy = c.lastStart(); c.plan.Wanted == nil || c.open(p) == nil {
		return
	}
	b := r.briefsOn(p)
	b.openBytes, c.briefOn = b.openBytes+len(c.body), b
	if now.Sub(b.slowAt) >= slowFor {
		c.startBy = min(c.deadline, now.Add(briefAttempt+r.trip(c, p)+time.Duration(b.openBytes)*byteTime))
	}
}

func (c *call) endBriefAttempt() {
	if c.briefOn != nil {
		c.briefOn.openBytes -= len(c.body)
		c.briefOn = nil
	}
}

func (c *call) noteSlowAnswer(response *wire.Response, now shard.Instant) {
	if c.briefOn != nil && now.Sub(c.sentAt) > briefAttempt/2 && (response.Code == wire.OK || !strings.HasSuffix(response.Reason, primaryUnheard)) {
		c.briefOn.slowAt = now
	}
}

// hearsPrimary reports that a shard's primary has given a sign of life in most of a brief attempt's time.
func (r *Router) hearsPrimary(id shard.ID) bool {
	p := r.primary(id)
	return p != nil && p.conn != nil && r.now().Sub(p.conn.lastSign()) < briefAttempt*7/8
}

// unwanted spares a quick repeat the question, since its caller may only be changing nodes.
func (c *call) unwanted(now shard.Instant) bool {
	return c.plan.Wanted != nil && (now.Sub(c.began) > slowWrite || c.plan.AskAlways && c.sentAt != 0) && !c.plan.Wanted()
}
