package route

import (
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A request that kills or hangs a server would do the same to every copy that it is taken to. A router cannot tell it from
// those that only shared its fate. So it gives up on any request that has been in flight at several failures, one after the
// other, which no single fault causes. See journal/bugs/request-is-carried-to-every-copy.md.

const (
	// maxFailuresSeen is more than a failover takes, even one whose first successor dies too.
	maxFailuresSeen = 3
	// sameFaultWithin is how long a read waits before it risks the last of those. The nodes of a machine or a rack that is being stopped die meanwhile.
	sameFaultWithin = 500 * time.Millisecond
	// suspected ends the reason of such a call. A router that gets it from a gateway or a forwarder does not try again either.
	suspected = "; it is not sent again, in case it is the cause"
)

// suspicion is what a call has seen of failing servers.
type suspicion struct {
	failures int
	seen     []shard.NodeID // Those that have failed, or had the call when another did.
	counted  bool           // The last end of a read's connection was a new failure.

	// These are for a write.
	primary    shard.NodeID // At its last attempt.
	unanswered bool         // An attempt under that primary has had no known end.
}

// count notes a server's failure, and reports whether it is a new one.
func (s *suspicion) count(node shard.NodeID) bool {
	if slices.Contains(s.seen, node) {
		return false
	}
	s.failures, s.seen = s.failures+1, append(s.seen, node)
	return true
}

// noteBreak comes before a call's attempt on p is given up, since the connection has ended.
func (c *call) noteBreak(p *peer) {
	evaluated := c.verb == wire.Get || c.verb == wire.Scan || c.verb == wire.List
	own := c.open(p)
	c.suspicion.counted = evaluated && own != nil && own.stage == sent && c.suspicion.count(p.ID)
	if !c.suspicion.counted {
		return
	}
	for _, a := range c.attempts {
		if a.stage == sent {
			c.suspicion.seen = append(c.suspicion.seen, a.peer.ID)
		}
	}
}

// readBroken goes on with a read whose connection has ended.
func (r *Router) readBroken(c *call, now shard.Instant) {
	switch s := &c.suspicion; {
	case s.failures == maxFailuresSeen:
		r.failAsSuspect(c)
	case s.failures == maxFailuresSeen-1 && s.counted:
		r.schedule(c, now.Add(sameFaultWithin), now)
	default:
		r.hedge(c, now)
	}
}

// outlastsPrimaries comes before each attempt at a write. It reports that too many primaries have been replaced while they had it.
func (c *call) outlastsPrimaries(primary shard.NodeID) bool {
	s := &c.suspicion
	if primary != s.primary {
		if s.unanswered {
			s.count(s.primary)
		}
		s.primary, s.unanswered = primary, false
	}
	return s.failures >= maxFailuresSeen
}

func (r *Router) failAsSuspect(c *call) {
	r.fail(c, refuse(wire.Unavailable, "%d servers in a row have failed while they had this request"+suspected, c.suspicion.failures))
}

func isSuspected(refusal *wire.Refusal) bool { return strings.HasSuffix(refusal.Reason, suspected) }
