package route

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A thin client's reads each travel alone. Waking the connection's writer for one
// finds it no company. So a caller that would only wait sends it.

// aloneAfter is how many attempts in a row must have found nothing else in flight.
const aloneAfter = 3

// spareAck comes before a request on an idle connection. If its answer's acknowledgement
// rides on the next request, the read takes two packets and not three.
func (n *connection) spareAck(now shard.Instant) {
	if quiet := now.Sub(n.heardAt); n.greeted && ackDelay < quiet && quiet < thinGap {
		n.link.DelayAck()
	}
}

// leavesAlone notes a new attempt on p, and reports that it is for sendAlone.
func (p *peer) leavesAlone(c *call, due, now shard.Instant) bool {
	n := p.conn
	if c.gate == nil { // Polls and samples only join a frame.
		return false
	}
	if n.alone++; p.inFlight > 0 {
		n.alone = 0
	} else {
		n.spareAck(now)
	}
	return c.plan.Single && c.verb != wire.Change && n.alone > aloneAfter && n.greeted && !n.delivering && due <= now
}

// sendAlone follows a Submit, with the router unlocked.
func (r *Router) sendAlone(p *peer, n *connection) {
	if !n.sending.TryLock() {
		n.signal()
		return
	}
	defer n.sending.Unlock()
	if err := r.sendFrame(p, n, 0); err != nil {
		r.disconnect(p, n, err)
	}
}
