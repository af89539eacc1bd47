package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The planner's new copies are built from snapshots, however short the log. Replaying
// takes steps from both nodes, for which their other shards' commits wait.

// seeding is how a copy that the planner has ordered gets its start.
type seeding struct {
	donor   shard.NodeID  // Builds the copy, and feeds it until it can join its tree.
	seeded  bool          // It has its snapshot, after which only the donor has kept the log.
	asked   *candidate    // The last that the empty copy asked for the shard,
	askedAt shard.Instant // and since when.
}

// listDonor returns an arriving copy's donor, for as long as that keeps the shard. The
// choice is fixed once the copy has begun.
func (b *Branch) listDonor(members []shard.NodeID) []shard.NodeID {
	c, layout, self := b.copy, b.host.Layout, b.host.Self.Node
	if !layout.Arriving(c.ID, self) {
		return nil
	}
	if c.Committed().Position == 0 && !c.Fetching() {
		b.donor = layout.Donor(c.ID, members, self)
	}
	if !slices.Contains(layout.Keepers(c.ID), b.donor) {
		return nil
	}
	return []shard.NodeID{b.donor}
}

// seed gives an empty, arriving copy a snapshot. It reports whether the copy should
// wait, and not attach.
func (b *Branch) seed() bool {
	c, r, now := b.copy, &b.rebuild, b.host.Now
	if b.ticket != 0 || c.Committed().Position != 0 || r.failures >= maxSeedFailures || !b.host.Layout.Arriving(c.ID, b.host.Self.Node) {
		return false
	}
	from := b.seeder()
	if from == nil {
		return false
	}
	if b.askedAt == 0 || b.asked != from {
		b.askedAt, b.asked = now, from
	}
	switch b.probe(from, b.node.probeInterval()); {
	case !b.offered(from):
		return now.Sub(max(b.askedAt, from.offeredAt)) < seedSilence
	case !from.offer.Willing || from.offer.Committed == 0 || now < r.retryAt:
		return true
	}
	r.atLeast = 1
	if b.fetch(from.peer.ID, replica.WasEmpty); c.Fetching() {
		b.donor = from.peer.ID
	}
	return true
}

// seeder returns the donor while that is well, and otherwise the best parent, or nil.
// After a failure each gets a try in turn.
func (b *Branch) seeder() *candidate {
	donor, now := findCandidate(b.candidates, b.donor), b.host.Now
	early := b.asked == nil || b.asked == donor && now.Sub(b.askedAt) < donorPatience
	if donor != nil && b.rebuild.failures%2 == 0 && (early || b.viable(donor)) {
		// The first offer may overtake the answer to a ping, and its proof then has no time yet (F2).
		if b.probe(donor, b.node.probeInterval()); !b.offered(donor) || early && donor.offer.Proven == 0 || now.Sub(donor.offer.Proven) < shard.MaxAge {
			return donor
		}
	}
	if i := slices.IndexFunc(b.candidates, b.viable); i >= 0 {
		return b.candidates[i]
	}
	return nil
}

// leaveDonor moves a fresh copy into its tree as soon as its parent there is fresh too.
func (b *Branch) leaveDonor() {
	best := b.candidates[0]
	switch {
	case b.parent == nil:
		return
	case b.parent.peer.ID != b.donor:
	case b.parentBoot == 0 || b.pace != wire.Streaming || b.stale():
		return
	case b.parent == best:
		b.donor = ""
	case b.offered(best) && b.viable(best) && b.hasLog(best) && !best.refused && !b.aheadOf(best, best.offer.Proven):
		b.attach(best, false)
	default:
		b.probe(best, b.node.probeInterval())
		return
	}
	b.seeded = false
	b.reroute()
}
