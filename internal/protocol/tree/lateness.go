package tree

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// lateness says whether a follower keeps up with its feed as a whole. It averages, over the node's copies and over
// a latenessPeriod, how much older their proofs are than usual. One late shard is flood.go's business.
type lateness struct {
	sum     time.Duration
	samples int
	from    shard.Instant

	lag     time.Duration // In the last period.
	gaining bool          // The lag has fallen so fast that the follower has time to spare.
}

// add samples a copy that its parent feeds.
func (l *lateness) add(b *Branch) {
	if proven := b.copy.Proven(); proven != 0 && b.comeback.at == 0 {
		l.sum += b.host.Now.Sub(proven) - b.usual
		l.samples++
	}
}

func (l *lateness) review(now shard.Instant) {
	lasted := now.Sub(l.from)
	if lasted < latenessPeriod {
		return
	}
	lag := l.sum / time.Duration(max(l.samples, 1))
	*l = lateness{from: now, lag: lag, gaining: lag < l.lag-lasted/gainsOneIn}
}

// count adds the follower to a census of its subtree. Those below a late one are no fresher.
func (l *lateness) count(subtree *peer.Census) {
	if l.lag < lateAfter {
		return
	}
	subtree.Late = subtree.Followers
	if !l.gaining {
		subtree.Losing = subtree.Followers
	}
}
