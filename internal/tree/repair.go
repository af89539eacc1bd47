package tree

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// MovedBack is the reason for a change of parent that blames nobody.
const MovedBack = "a better parent is healthy again"

// doubt is what a follower has found since its proofs stopped coming.
type doubt struct {
	since      shard.Instant
	withheldAt shard.Instant // Since when the parent has had a much newer proof.
	better     *candidate    // One that has had a much newer proof than the parent.
	betterAt   shard.Instant
	gap        shard.Position // How far ahead that one was then.
	measured   int64          // And at its last offer.
	foundAt    shard.Instant  // When a candidate first answered well.
	seeder     *candidate     // The last that an empty copy asked for the shard.
}

// Review is rule T3. A follower leaves a parent that is gone or holds things up.
// It stays with one that is merely as stale as itself, because the fault is then
// further up, where one move repairs it for the whole subtree.
func (b *Branch) Review() {
	c, now := b.copy, b.host.Now
	if b.halted() {
		b.detach()
		return
	}
	if b.reviewRebuild() || len(b.candidates) == 0 || b.parent == nil && !b.hasRoom(0) {
		return
	}
	if b.seed() {
		return
	}
	if b.ticket == 0 {
		b.attach(b.firstParent(), false)
	}
	stale := now.Sub(c.Proven()) > b.usual+staleAfter+b.slack()
	if b.parent != nil && !stale && !b.parentGone() {
		b.doubt = doubt{}
		b.keep()
		return
	}
	if b.doubt.since == 0 {
		b.doubt.since = now
	}
	if b.parent == nil {
		b.seek(true)
		return
	}
	b.probe(b.parent, b.probeInterval())
	if why := b.blame(); why != "" {
		b.why = why
		b.seek(b.parentGone())
		return
	}
	b.keep()
	if b.backup() != nil {
		b.probe(b.backup(), b.probeInterval())
	}
	if now.Sub(b.doubt.since) > exploreAfter {
		b.explore()
	}
}

// halted reports that a pause stops this copy, which has never caught up.
func (b *Branch) halted() bool {
	return b.copy.Proven() == 0 && !b.copy.IsMember() && b.host.Layout.Halted(b.copy.ID, b.host.Self.Node)
}

// slack is the extra patience that the parent gets while it or this node is starved.
func (b *Branch) slack() time.Duration {
	if b.parent == nil {
		return 0
	}
	return b.parent.peer.Slack()
}

// idleInterval is the time between probes that are in no hurry. Offers count for longer
// by the same slack.
func (b *Branch) idleInterval() time.Duration { return max(idleProbeEvery, b.host.Peers.Slack()/2) }

// probeInterval is short at first, and longer once a fault has lasted or if
// processor time is short.
func (b *Branch) probeInterval() time.Duration {
	if b.host.Now.Sub(b.doubt.since) > exploreAfter {
		return b.idleInterval()
	}
	return max(probeEvery, b.slack()/2)
}

func (b *Branch) parentGone() bool { return b.parent.peer.Down() || b.parent.peer.Leaving }

// backup returns the best candidate other than the parent, or nil.
func (b *Branch) backup() *candidate {
	for _, cand := range b.candidates {
		if cand != b.parent {
			return cand
		}
	}
	return nil
}

// keep looks after an attachment, and slowly moves back to a better parent.
func (b *Branch) keep() {
	now, p := b.host.Now, b.parent.peer
	p.Watch(parentPingEvery)
	unconfirmed := b.parentBoot == 0 && now.Sub(b.attachedAt) > attachWait+2*p.Allowance()+p.Slack()
	stuck := b.pace != wire.Streaming && now.Sub(b.fedAt) > childLife && b.parent.peer.Answers(offerLife) && b.node.catchUpIdle()
	if unconfirmed || stuck || b.parentBoot != 0 && b.parentBoot != p.Boot {
		b.attach(b.parent, false)
	}
	if backup := b.backup(); backup != nil && backup.outside {
		backup.peer.Watch(backupPingEvery) // A long link takes too long to open when it is needed.
	}
	if b.copy.Committed().Epoch > b.copy.Config().Epoch {
		b.probe(b.parent, returnEvery) // An announcement was lost. The answer brings the config.
	}
	if b.doubt.since != 0 || b.leaveDonor() || b.followExample() {
		return
	}
	for _, cand := range b.candidates {
		if cand == b.parent {
			return
		}
		if cand.goodOffers >= max(b.patience, returnAfter) && b.usable(cand) {
			b.why = MovedBack
			b.lead(cand)
			return
		}
		// Whole intervals of the node's clock keep its shards in the same frames.
		if now/shard.Instant(returnEvery) != cand.probedAt/shard.Instant(returnEvery) {
			if cand.offeredAt < cand.probedAt {
				cand.goodOffers = 0
			}
			b.probe(cand, 0)
		}
	}
}

// blame says what is wrong with the parent itself, or returns "".
func (b *Branch) blame() string {
	now, parent := b.host.Now, b.parent
	switch {
	case parent.peer.Leaving:
		return "its parent is shutting down"
	case parent.peer.Down():
		return "its parent's connection closed"
	case parent.peer.Lost(parentPatience):
		return "its parent is silent"
	}
	// Attaching again and again excuses a parent only for so long.
	attaching := now.Sub(b.attachedAt) < attachWait+2*parent.peer.Allowance() && now.Sub(max(b.fedAt, b.doubt.since)) < exploreAfter
	behind := b.pace != wire.Streaming || b.copy.Committed().Position+smallFeed < b.backlogEnd
	catchingUp := behind && !b.node.catchUpIdle() || attaching
	if catchingUp || !b.offered(parent) || parent.offer.Proven.Sub(b.copy.Proven()) < withheldBy {
		b.doubt.withheldAt = 0
		return ""
	}
	if b.doubt.withheldAt == 0 {
		b.doubt.withheldAt = now
	}
	if now.Sub(b.doubt.withheldAt) < withheldFor+b.slack() {
		return ""
	}
	return "its parent does not forward in time"
}

// seek moves to the best candidate that has shown a newer proof. An orphan has
// nothing to lose, and takes one that is no worse off than itself.
func (b *Branch) seek(orphan bool) {
	now, proven := b.host.Now, b.copy.Proven()
	insideViable := false
	for _, cand := range b.candidates {
		if cand == b.parent {
			continue
		}
		if cand.outside && insideViable {
			// That neighbour is about to fetch the stream for the region. If it does not, explore.
			if now.Sub(b.doubt.since) > exploreAfter {
				b.explore()
			}
			return
		}
		if b.probe(cand, b.probeInterval()); b.tooFar(cand) {
			continue
		}
		lead := cand.offer.Proven.Sub(proven)
		good := lead > newerBy || orphan && (lead > -staleAfter || now.Sub(proven) > shard.MaxAge)
		if good && b.usable(cand) && b.mayJoin(cand) {
			if !b.awaitsOthers() {
				b.move(cand)
			}
			return
		}
		if b.viable(cand) && !b.offered(cand) && now.Sub(b.doubt.since) < 2*probeEvery+cand.peer.Allowance() {
			return // A moment's wait for the better candidate saves a second move.
		}
		insideViable = insideViable || !cand.outside && b.viable(cand) && b.hasLog(cand)
	}
}

// tooFar reports that the copy still serves, and would run out of proof before a
// candidate could feed it. A later candidate may be nearer.
func (b *Branch) tooFar(cand *candidate) bool {
	left, needed := shard.MaxAge-b.host.Now.Sub(b.copy.Proven()), cand.peer.RoundTrip()+cand.peer.Queueing()
	if !b.offered(cand) {
		needed *= 2
	}
	return 0 < left && left < needed
}

// slowerThanParent reports that the copy still serves, and that a candidate answers far
// later than the parent. Its proofs would arrive too old, and so would the news to leave it.
func (b *Branch) slowerThanParent(cand *candidate) bool {
	return b.parent != nil && b.parent.peer.Prompt() && !cand.peer.Prompt() && b.host.Now.Sub(b.copy.Proven()) < shard.MaxAge
}

// awaitsOthers is asked once a candidate will do. When a long cut heals, the nearest
// node answers first, and the parent or a better candidate is only a moment behind.
func (b *Branch) awaitsOthers() bool {
	now, d := b.host.Now, &b.doubt
	if now.Sub(d.foundAt) > 2*healWait {
		d.foundAt = now
	}
	return now.Sub(b.copy.Proven()) > shard.MaxAge && now.Sub(d.since) > exploreAfter && now.Sub(d.foundAt) < healWait
}

// mayJoin reports that attaching to a candidate could work. One whose log starts
// too late makes the follower look for a snapshot instead.
func (b *Branch) mayJoin(cand *candidate) bool {
	if !b.hasLog(cand) {
		b.rebuild.need(cand.peer.ID, cand.offer.Base, b.host.Now)
	}
	return b.hasLog(cand)
}

// move leaves a parent that is at fault. The longer that goes on, the more slowly
// the follower comes back.
func (b *Branch) move(to *candidate) {
	if b.host.Now.Sub(b.attachedAt) < time.Duration(max(b.patience, returnAfter))*returnEvery && b.last != "" {
		b.patience = min(2*max(b.patience, returnAfter), maxReturn)
	} else {
		b.patience = returnAfter
	}
	b.lead(to)
}

// explore looks past a parent or neighbour that stays stale while others are not.
func (b *Branch) explore() {
	if b.parent != nil && b.parent.peer.ID != b.donor && b.host.Layout.Arriving(b.copy.ID, b.host.Self.Node) && b.blame() == "" {
		return // Nobody reads this copy yet, and its parent may take long to get its own.
	}
	now, d := b.host.Now, &b.doubt
	floor := b.copy.Proven()
	if b.parent != nil && b.offered(b.parent) && b.blame() == "" {
		floor = max(floor, b.parent.offer.Proven)
	}
	var better *candidate
	for _, cand := range b.candidates {
		b.probe(cand, b.idleInterval())
		if better == nil && cand != b.parent && b.usable(cand) && cand.offer.Proven.Sub(floor) > 2*staleAfter && !b.slowerThanParent(cand) {
			better = cand
		}
	}
	if better == nil {
		d.better, d.measured = nil, 0
		return
	}
	// A follower that is closing the gap is being caught up, and stays.
	gap := better.offer.Committed - min(better.offer.Committed, b.copy.Committed().Position)
	if d.better != better || gap < d.gap-d.gap/16 || b.parent != nil && b.node.closing.lately(now) {
		d.better, d.betterAt, d.gap = better, now, gap
	}
	wait := insideWait
	if better.outside {
		wait = outsideWait + time.Duration(min(b.rank, 3))*outsideStep
	}
	if better.outside && b.rank > 0 && now.Sub(b.copy.Proven()) > shard.MaxAge {
		wait += reconnectWait
	}
	if !b.hasLog(better) {
		wait = snapshotWait // Its parent is probably installing one, and will pass it on.
	}
	if now.Sub(d.betterAt) >= wait+b.slack() && b.mayJoin(better) {
		b.why = "another node stayed fresher than its parent"
		b.move(better)
	}
}
