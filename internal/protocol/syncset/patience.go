package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// patienceWith returns how long a member may be silent, beyond its slack. Both are there to outlast a stall
// that ends by itself, and between regions there is nearly always some slack. So there it takes the place of up to
// most of the patience, unless the member is swamped. journal/timeline-of-a-failover.md has the price.
func (s *Set) patienceWith(member *peer.Peer, patience, most time.Duration) time.Duration {
	slack := member.Slack()
	if slack == 0 || member.Swamped() || s.host.Layout.InOneRegion(shard.Nodes(s.copy.Config().Members)) {
		return patience
	}
	return patience - min(slack, most)
}

func (p *primary) patienceWithSecondary(o *other) time.Duration {
	if o.stage != listed && p.cohort.large() {
		return primaryPatience + p.cohort.backlog() // The invitations make it late.
	}
	return p.patienceWith(o.peer, primaryPatience, primaryOverlap)
}

func (s *Set) patienceWithPrimary(primary *peer.Peer) time.Duration {
	return s.patienceWith(primary, secondaryPatience, secondaryOverlap)
}
