package tree

import (
	"slices"
	"time"
)

const (
	// maxReplay is the longest log from which the planner's new copies are built.
	// Replaying takes steps from both nodes, and a snapshot is made beside them.
	maxReplay = 4096
	// After seedSilence without an offer, or maxSeedFailures, a copy attaches like any other.
	seedSilence     = 2 * time.Second
	maxSeedFailures = 20
)

// seed gives an empty, arriving copy a snapshot from its parent, once that has the
// shard. It reports whether the copy should wait, and not attach.
func (b *Branch) seed() bool {
	c, r, now := b.copy, &b.rebuild, b.host.Now
	if b.ticket != 0 || c.Committed().Position != 0 || r.failures >= maxSeedFailures || !b.host.Layout.Arriving(c.ID, b.host.Self.Node) {
		return false
	}
	i := slices.IndexFunc(b.candidates, b.viable)
	if i < 0 {
		return false
	}
	parent := b.candidates[i]
	if b.doubt.since == 0 {
		b.doubt.since = now
	}
	switch b.probe(parent, b.idleInterval()); {
	case !b.offered(parent):
		return now.Sub(max(b.doubt.since, parent.offeredAt)) < seedSilence
	case parent.offer.Committed == 0 || now < r.retryAt:
		return true
	case parent.offer.Committed <= maxReplay:
		return false
	}
	r.atLeast = maxReplay
	b.fetch(parent.peer.ID)
	return true
}
