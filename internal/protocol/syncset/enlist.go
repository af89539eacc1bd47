package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A successor that adds nobody needs a second swap before it confirms a write (S12). So a secondary that has lost
// its primary enlists the followers that it will need, and names them in its takeover (S7). This file chooses
// them, and relay.go keeps the invariant for them. Whatever goes wrong, the takeover goes ahead without them.

// enlistment is a secondary's joiners in one epoch.
type enlistment struct {
	epoch   shard.Epoch
	joiners []*enlistee
}

// gone reports that the primary's node is lost, and not just slow or stuck.
func (l loss) gone() bool { return l != notLost && l != shardSilent && l != primarySluggish }

// mayEnlist reports that this log is all of the present primary's line, so that it can cut nothing which a joiner
// has acknowledged to that one.
// In one region a second swap costs less than the joiner's fsync may, unless the cohort is large or this node is busy.
func (s *Set) mayEnlist() bool {
	c := s.copy
	return s.leader.epoch == c.Config().Epoch && s.leader.matched == c.Last() && c.InGeneration() &&
		(s.cohort.large() || s.host.Peers.Busy() || !s.host.Layout.InOneRegion(shard.Nodes(c.Config().Members)))
}

// survivors returns this node, and the other secondary if that answers.
func (s *Set) survivors() []shard.Member {
	if other, witness := s.witness(); witness != nil {
		return []shard.Member{s.host.Self, other}
	}
	return []shard.Member{s.host.Self}
}

// prepareTakeover asks what a takeover would have to wait for, once the primary is halfway to being lost.
func (s *Set) prepareTakeover() {
	primary := s.host.Peers.Get(s.copy.Config().Primary().Node)
	if primary.Lost(s.patienceWithPrimary(primary)-secondaryPatience/2) && s.mayEnlist() {
		s.hearsStore()
		s.fill(s.survivors())
		s.mayLosePackets()
	}
}

// enlist returns a full sync set to propose, or else whether one is still worth waiting for.
func (s *Set) enlist() (full []shard.Member, hopeful bool) {
	if !s.mayEnlist() {
		return nil, false
	}
	survivors := s.survivors()
	members, hopeful := s.fill(survivors)
	if !hopeful {
		return nil, false
	}
	if len(members) < shard.FullSet {
		s.node.reviews.recruiting = true
	}
	ready := s.hearsStore() && len(members) == shard.FullSet
	for _, m := range members[len(survivors):] {
		j := s.enlisted(m)
		if j == nil {
			j = s.invite(m)
		}
		if j.unfit {
			return nil, false
		}
		s.relay(j)
		ready = ready && s.covers(j)
	}
	if !ready {
		return nil, s.proposal == nil && s.host.Now.Sub(s.suspicion.since) < s.secondSwapCost(members)
	}
	return members, true
}

// secondSwapCost returns about what joiners save these members. They are not waited for any longer.
func (s *Set) secondSwapCost(members []shard.Member) time.Duration {
	var longest time.Duration
	for _, m := range members[1:] {
		longest = max(longest, s.host.Peers.Get(m.Node).RoundTrip())
	}
	return nearSwap + swapTrips*longest + s.cohort.backlog()/2 + s.host.Peers.Slack()
}

// fill adds the best followers that answer to some members. It reports false if it will not get a full set.
func (s *Set) fill(members []shard.Member) (_ []shard.Member, hopeful bool) {
	layout, config := s.host.Layout, s.copy.Config()
	regionLost := len(members) == 1 && !s.withPrimary(s.host.Self.Node)
	fit := func(option *peer.Peer) bool {
		_, listed := config.Listed(option.ID)
		return !listed && (option.Lively() || !s.besideMember(option)) && (!regionLost || !s.withPrimary(option.ID)) && !s.node.benched(option.Member()) && !s.node.slowLink(option)
	}
	for len(members) < shard.FullSet {
		options := s.ranked(members).options
		if chosen := s.enlistedAmong(options); chosen != nil {
			members = append(slices.Clip(members), chosen.Member())
			continue
		}
		best, undecided := s.node.firstAnswering(options, fit)
		if best == nil || undecided {
			return members, undecided
		}
		members = append(slices.Clip(members), best.Member())
	}
	nodes := shard.Nodes(members)
	return members, layout.Hosts(nodes) == shard.FullSet && !layout.Confined(s.copy.ID, nodes) && !s.lacksRegion(nodes)
}

// enlistedAmong returns the best option that this shard has invited, or its cohort lately has, or nil. The takeover's own work
// makes that one late, and another choice would need all its witnesses again, or split the cohort. So it stays until it fails as a member would.
func (s *Set) enlistedAmong(options []*peer.Peer) *peer.Peer {
	if len(s.enlistment.joiners)+len(s.cohort.invitedAt) == 0 {
		return nil
	}
	for _, option := range options {
		since, invited := s.cohort.invitedAt[option.Member()]
		invited = invited && s.host.Now.Sub(since) < choiceLife
		if j := s.enlisted(option.Member()); j != nil {
			since, invited = j.since, true
		}
		if !invited {
			continue
		}
		option.Watch(pingEvery)
		if !option.Failed(primaryPatience, since) {
			return option
		}
	}
	return nil
}

// firstAnswering pings the first few options that fit. It returns the first that answers, and whether a better one still may.
func (n *Node) firstAnswering(options []*peer.Peer, fit func(*peer.Peer) bool) (best *peer.Peer, undecided bool) {
	asked := 0
	for _, option := range options {
		if !fit(option) {
			continue
		}
		n.seek(option)
		if option.Lively() {
			return option, asked > 0
		}
		if !unreachable(option) {
			if asked++; asked == firstOptions {
				break
			}
		}
	}
	return nil, asked > 0
}

func (s *Set) enlisted(m shard.Member) *enlistee {
	for _, j := range s.enlistment.joiners {
		if j.Member == m {
			return j
		}
	}
	return nil
}

func (s *Set) invite(m shard.Member) *enlistee {
	j := &enlistee{Member: m, peer: s.host.Peers.Get(m.Node), since: s.host.Now, sent: s.copy.Committed()}
	s.enlistment = enlistment{s.copy.Config().Epoch, append(s.enlistment.joiners, j)}
	s.cohort.noteInvitation(m, s.host.Now)
	s.copy.Withhold(true) // Only the shard's own rounds wait for it.
	return j
}

// proposeWith proposes what enlist has returned.
func (s *Set) proposeWith(full []shard.Member) {
	for _, j := range s.enlistment.joiners {
		j.proposed = j.proposed || slices.Contains(full, j.Member)
	}
	s.propose(full)
}

// disband follows a takeover that was given up. Those that a swap has named stay until a later config (S6).
func (s *Set) disband() {
	e := &s.enlistment
	e.joiners = slices.DeleteFunc(e.joiners, func(j *enlistee) bool { return !j.proposed || s.declaration.sent != e.epoch })
	s.copy.Withhold(len(e.joiners) > 0)
}

// settleEnlistment follows a change of the config.
func (s *Set) settleEnlistment() {
	config := s.copy.Config()
	if s.enlistment.epoch == config.Epoch {
		return
	}
	for _, j := range s.enlistment.joiners {
		if config.Primary() == s.host.Self && config.Has(j.Member) {
			s.copy.Note(replica.Recruited, j.Node, "")
		}
	}
	s.enlistment = enlistment{}
}
