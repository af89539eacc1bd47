package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/peer"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// search is a primary's hunt for a joiner.
type search struct {
	members []shard.Member // The sound members that it is for.
	options []*peer.Peer   // Best first.
	since   shard.Instant
}

const (
	// firstOptions is how many nodes a search pings at first. If none of them will
	// do within choiceWait, it pings all.
	firstOptions = 3
	// answerLife is how long a recruit's last answer to a ping counts.
	answerLife = 3 * pingEvery
)

func (s *Set) newSearch(members []shard.Member) search {
	id, layout, nodes := s.copy.ID, s.host.Layout, shard.Nodes(members)
	found := search{members: slices.Clone(members), since: s.host.Now}
	for _, node := range layout.Recruits(id, nodes) {
		if len(members) < shard.FullSet || !layout.Confined(id, append(nodes, node)) {
			found.options = append(found.options, s.host.Peers.Get(node))
		}
	}
	return found
}

// inReach returns the options that the search has got to.
func (s *search) inReach(now shard.Instant) []*peer.Peer {
	if now.Sub(s.since) < choiceWait {
		return s.options[:min(len(s.options), firstOptions)]
	}
	return s.options
}

// recruit invites the best follower that answers, if the sound members need one (S5).
func (p *primary) recruit(members []shard.Member) {
	if len(members) >= shard.FullSet && !p.confined || p.host.Leaving {
		return
	}
	if !slices.Equal(members, p.search.members) {
		p.search = p.newSearch(members)
		for _, option := range p.search.inReach(p.host.Now) {
			p.openLanes(option)
		}
	}
	best := p.choose(p.search.inReach(p.host.Now))
	if chosen := p.chosen(); chosen != nil {
		if best = chosen; p.dismissed(chosen) || p.node.benched(chosen.Member()) {
			return
		}
	}
	if best != nil {
		p.course.joining = placement.Step{}
		p.address(best.Member(), invited)
	}
}

// choose returns the first option that answers, unless a better one still may.
func (p *primary) choose(options []*peer.Peer) *peer.Peer {
	var best *peer.Peer
	undecided := false
	for _, option := range options {
		option.Watch(pingEvery)
		switch {
		case best != nil || p.find(option.Member()) != nil:
		case p.node.benched(option.Member()) && p.canCommit():
		case option.Answers(answerLife) && !p.dismissed(option):
			best = option
		case !option.Lost(choiceWait) && !option.Leaving && !option.Answers(answerLife):
			undecided = true
		}
	}
	if undecided && p.host.Now.Sub(p.search.since) < 2*choiceWait {
		return nil
	}
	return best
}

// reviewJoiner moves a joiner along, and reports whether it is still wanted.
func (p *primary) reviewJoiner(o *other) bool {
	patience := joinPatience + 4*o.peer.Allowance()
	since := max(o.since, p.host.AwokeAt)
	if c := p.node.choice; o.standing == invited && c.joiner == o.Member {
		since = max(since, c.at) // It is getting through the other shards.
	}
	late := p.host.Now.Sub(since) > patience
	switch {
	case o.standing == proposed:
		return o.fault == sound
	case o.fault != sound || late && (o.standing == counted && p.ownDisk.synced >= p.start.Position || p.canCommit()) && !p.ready(o):
		p.dismiss(o)
		return false
	case o.standing == invited && o.round != 0 && o.synced >= o.goal:
		o.standing, o.since = counted, p.host.Now
		p.noteChoice(o)
	}
	return true
}

// ready reports that a joiner may be proposed: commits wait for it, and it has
// fsynced everything committed and the start entry (S5). No proof has passed it by (S11).
func (p *primary) ready(o *other) bool {
	return o.standing >= counted && o.round >= p.roundEnd && o.synced >= max(p.copy.Committed().Position, p.start.Position)
}

// needless reports that a full, sound set has no use for a joiner. It was invited
// for a member that has since recovered, and would only push that one out.
func (p *primary) needless(o *other) bool {
	return o.standing < proposed && !p.confined && p.course.joining.Node != o.Node
}

// dismiss drops a joiner that no swap has named.
func (p *primary) dismiss(o *other) {
	p.others = slices.DeleteFunc(p.others, func(x *other) bool { return x == o })
	if p.dismissals == nil {
		p.dismissals = make(map[shard.NodeID]shard.Instant)
	}
	p.dismissals[o.Node] = p.host.Now
	if o.standing == counted {
		p.node.bench(o.Member, silentCooldown)
	}
	p.commit()
	p.prove()
}

// dismissed reports that a node failed to join this shard a moment ago.
func (p *primary) dismissed(option *peer.Peer) bool {
	return p.host.Now.Sub(p.dismissals[option.ID]) < joinPatience
}
