package syncset

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Two slow disks excuse each other until one of them is replaced. But the followers may share their
// storage, and a swap for one that is just as slow holds writes up for several of its fsyncs. So such a
// member is not at fault. It gives up its seat only to a joiner that has passed a trial, and no commit waits for that.

// trial is what a joiner must show before it counts.
type trial struct {
	within  time.Duration // Its first fsync may take this long. Zero if it is not on trial.
	beganAt shard.Instant // When it first answered, which it did as that fsync began.
}

// measurePair finds the secondaries that are far slower than the quickest member, although they answer
// rounds promptly, so that their disks are the cause.
func (p *primary) measurePair(members []*progress) {
	quickest := slices.MinFunc(members, func(a, b *progress) int { return cmp.Compare(a.delay.smooth, b.delay.smooth) })
	for _, o := range p.others {
		if o.stage == listed && p.prompt(o) && o.delay.smooth > slowPairFloor+o.delay.leeway+slowFactor*quickest.delay.smooth {
			if o.outpacedFor == 0 || o.delay.smooth < o.leastDelay {
				o.leastDelay = o.delay.smooth
			}
			if o.delay.waiting() > 0 {
				o.outpacedFor = max(0, o.outpacedFor+o.cause.share(p.node.sinceTick))
			}
		} else {
			o.outpacedFor = 0
		}
	}
}

// tryQuicker invites a follower on trial in place of one of two slow members, and reports whether it has.
func (p *primary) tryQuicker() bool {
	i := slices.IndexFunc(p.others, func(o *other) bool { return o.outpacedFor >= slowAfter })
	if i < 0 || p.host.Leaving || !p.hearsStore() {
		return false
	}
	member := p.others[i]
	option := p.rivalOf(member)
	if option == nil {
		return false
	}
	// An fsync that an earlier invitation began could end at any moment, and pass for a quick one.
	if p.host.Now.Sub(p.node.delayOf(option.ID).droppedAt) < member.delay.smooth {
		return false
	}
	// Without new entries it would have nothing to sync, so an idle shard goes by another's trial.
	if passed := p.node.delayOf(option.ID).passedAt; len(p.batches) == 0 && (passed == 0 || p.host.Now.Sub(passed) > choiceLife) {
		return false
	}
	p.course.joining = placement.Step{Node: option.ID, Replaces: member.Node}
	p.address(option.Member(), invited).trial.within = member.leastDelay / slowFactor
	return true
}

// rivalOf returns the best follower to try in a member's place, or nil. Regions where one was lately slow come last.
func (p *primary) rivalOf(member *other) *peer.Peer {
	layout := p.host.Layout
	staying := slices.DeleteFunc(slices.Clone(p.copy.Config().Members), func(m shard.Member) bool { return m == member.Member })
	var apart, suspect []*peer.Peer
	for _, option := range p.newSearch(staying).options {
		narrow := layout.Confined(p.copy.ID, append(shard.Nodes(staying), option.ID))
		switch {
		case option == member.peer || narrow || unreachable(option) || p.dismissed(option) || p.node.benched(option.Member()):
		case p.node.slowLink(option) || p.node.failedTrial(option):
		case p.node.lastSlow[layout.RegionOf(option.ID)].recent(p.host.Now):
			suspect = append(suspect, option)
		default:
			apart = append(apart, option)
		}
	}
	options := slices.Concat(apart, suspect)
	options = options[:min(len(options), firstOptions)]
	for _, option := range options {
		option.Watch(pingEvery)
	}
	if best, undecided := p.first(options, func(*peer.Peer) bool { return true }); !undecided {
		return best
	}
	return nil
}

// reviewTrial reports false if a joiner has failed its trial. The next one then waits as long as the first did.
func (p *primary) reviewTrial(o *other) bool {
	t, now := &o.trial, p.host.Now
	if t.within == 0 || o.round == 0 && !p.late(o) {
		return true
	}
	if t.beganAt == 0 {
		t.beganAt = now
	}
	if o.round != 0 && now.Sub(t.beganAt) <= t.within && !p.late(o) {
		if o.synced >= o.goal {
			t.within, o.delay.passedAt = 0, now
		}
		return true
	}
	p.node.failedTrials.start(o.Member, slowCooldown, now)
	p.node.lastSlow[p.host.Layout.RegionOf(o.Node)] = eviction{o.Node, now}
	for _, member := range p.others {
		member.outpacedFor = 0
	}
	return false
}
