package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// rebuild is a copy's need for a snapshot (T5).
type rebuild struct {
	since    shard.Instant // Zero if there is none.
	source   shard.NodeID  // A node that is known to be ahead.
	atLeast  shard.Position
	donor    shard.NodeID
	failures int
	unfed    bool // No parent has fed the copy since its last snapshot.
	retryAt  shard.Instant
	passedAt shard.Instant // Since when only nodes without the log have been ahead.
	// servedSince is since when a source has had fresh proofs, while no member has answered.
	servedSince shard.Instant
	// summonedAt is when a primary last said that it cannot commit without this copy.
	summonedAt shard.Instant
}

// need notes that source's log starts at base, after this copy's end.
func (r *rebuild) need(source shard.NodeID, base shard.Position, now shard.Instant) {
	if r.since == 0 {
		r.since, r.source, r.atLeast = now, source, base
	}
}

// reviewRebuild starts a snapshot if one is needed, and reports whether the copy
// is frozen. It first leaves a moment to find a parent that still has the log.
func (b *Branch) reviewRebuild() bool {
	c, r, now := b.copy, &b.rebuild, b.host.Now
	switch {
	case c.Fetching() || now < r.retryAt:
	case c.Tainted():
		r.atLeast = 0
		b.fetch(b.anyDonor(), replica.WasDamaged)
	case b.OutOfRoom():
		b.skipAhead()
	case r.since == 0:
	case c.Committed().Position >= r.atLeast || c.IsMember() || b.parentBoot != 0 && b.attachedAt >= r.since:
		*r = rebuild{unfed: r.unfed}
	case c.Committed().Position != 0 && !b.membersCannotHelp():
		b.askMembers()
	case now.Sub(r.since) > logSearch || now.Sub(r.since) > offerLife && !b.mayFindLog():
		b.fetch(b.nearDonor(), replica.BehindSources)
	}
	return c.Frozen()
}

// membersCannotHelp reports that a member has said that its own log is too short. Otherwise the copy waits, since the
// members may only be starting, and no copy serves before they do. That is so unless they serve, and this node cannot reach them.
func (b *Branch) membersCannotHelp() bool {
	r, now := &b.rebuild, b.host.Now
	answers, served := false, false
	for _, cand := range b.candidates {
		if cand.member && !b.hasLog(cand) {
			return true
		}
		answers = answers || cand.member && cand.offeredAt != 0 && now.Sub(cand.offeredAt) < logSearch
		served = served || cand.offer.Proven > r.since && now.Sub(cand.offer.Proven) < logSearch
	}
	if answers || !served {
		r.servedSince = 0
	} else if r.servedSince == 0 {
		r.servedSince = now
	}
	return r.servedSince != 0 && now.Sub(r.servedSince) > logSearch
}

// askMembers finds out how far back their logs reach, and whether the source that is too far ahead serves.
func (b *Branch) askMembers() {
	for _, cand := range b.candidates {
		if cand.member || cand.peer.ID == b.rebuild.source {
			b.probe(cand, checkEvery)
		}
	}
}

// mayFindLog reports that some candidate that could spare this copy a snapshot has yet to be tried.
func (b *Branch) mayFindLog() bool {
	return b.parentBoot == 0 && b.route != nil && slices.ContainsFunc(b.route.sources, func(s *source) bool { return !gone(s.peer) })
}

// passedBy takes the offer of a candidate that is ahead, and whose log starts too late. The parent is
// probably installing a snapshot, and will pass it on. If nothing comes, the copy takes its own.
func (b *Branch) passedBy(cand *candidate) {
	r, now := &b.rebuild, b.host.Now
	if b.fault(cand); r.passedAt == 0 {
		r.passedAt = now
	}
	if b.parent == nil || now.Sub(r.passedAt) > snapshotWait {
		r.need(cand.peer.ID, cand.offer.Base, now)
	}
}

// nearDonor prefers a neighbour to a source in another region. Ranks do not
// matter, since a snapshot forms no cycle. A neighbour may be as far behind as
// this copy, so every second try goes to the source. Only a donor keeps the log after
// its snapshot, so once one has led nowhere, the next must come from a possible parent.
func (b *Branch) nearDonor() shard.NodeID {
	layout, r, self := b.host.Layout, &b.rebuild, b.host.Self.Node
	near := slices.DeleteFunc(layout.Neighbours(b.copy.ID, self), func(n shard.NodeID) bool {
		return n == self || r.unfed && findCandidate(b.candidates, n) == nil
	})
	sourceIsNear := slices.Contains(near, r.source)
	if len(near) == 0 || sourceIsNear == (r.failures%2 == 0) {
		return r.source
	}
	return near[(int(b.copy.ID)+r.failures/2)%len(near)]
}

// anyDonor returns each candidate in turn.
func (b *Branch) anyDonor() shard.NodeID {
	if len(b.candidates) == 0 {
		return ""
	}
	return b.candidates[b.rebuild.failures%len(b.candidates)].peer.ID
}

func (b *Branch) fetch(donor shard.NodeID, need replica.Need) {
	if donor != "" && (b.Summoned() || b.takeTurn()) {
		b.withdraw()
		b.rebuild.donor = donor
		b.copy.Fetch(donor, b.rebuild.atLeast, need)
	}
}

// onReinstall takes a snapshot from a primary that cannot commit without this node.
func (b *Branch) onReinstall(from *peer.Peer, m *wire.Reinstall) {
	c := b.copy
	leads := c.Config().Primary() == b.host.Self
	b.rebuild.summonedAt = b.host.Now
	if !leads && !c.Frozen() && m.Base > c.Committed().Position && b.host.Now >= b.rebuild.retryAt {
		b.rebuild.atLeast = m.Base
		b.fetch(from.ID, replica.BehindPrimary)
	}
}

// Summoned reports that a shard's writes wait for this copy's snapshot. The primary says
// so again with every round.
func (b *Branch) Summoned() bool {
	return b.rebuild.summonedAt != 0 && b.host.Now.Sub(b.rebuild.summonedAt) < logSearch
}

// DonorLost reports that the donor of the snapshot under way has stopped answering pings, which it keeps sending.
func (b *Branch) DonorLost() bool {
	donor := b.host.Peers.Get(b.rebuild.donor)
	donor.Watch(pingEvery)
	return donor.Lost(childLife)
}

// Fetched ends a snapshot. Children that are behind it are declined when their
// cursors next move, so none resumes across the gap.
func (b *Branch) Fetched(installed bool) {
	r := &b.rebuild
	b.copy.Fetched(r.donor, installed)
	if installed {
		*r = rebuild{unfed: true}
		for _, cand := range b.candidates {
			cand.refused = false
		}
	} else {
		*r = rebuild{failures: r.failures + 1, unfed: r.unfed, retryAt: b.host.Now.Add(fetchRetry)}
	}
	b.node.turns.leave(b)
	b.Review()
}
