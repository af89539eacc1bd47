package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Thousands of shards that recover at once make their members late, and the repeats and takeovers that
// follow keep them so. This file bounds what a large cohort has under way (S18). It only ever makes a shard wait.

const (
	// DefaultSmallCohort is how many copies of a cohort a node can afford to review in every tick. A plan with more is large.
	DefaultSmallCohort = 256
	// At most recoveringFactor times as many are on their way from a restart to a commit.
	recoveringFactor = 8
	// A member that is late with each step of a recovery needs lateTurns times as long for all of them.
	lateTurns = 8
	// About rereadShards of those that wait ask again on each beat, and each at least on one beat of maxRereadTurns.
	rereadShards   = 128
	maxRereadTurns = 8
)

const awaitsPlace = "it restarted, and waits while other shards recover"

// intake is the shards of a cohort that have lately begun to recover.
type intake struct {
	places   []place
	prunedAt shard.Instant
	unheard  bool // They wait for a member, and so would all the others.
}

type place struct {
	set   *Set
	since shard.Instant
}

// large reports that a cohort's own work can make its members late.
func (c *cohort) large() bool { return *c.planned > c.small }

// mayBegin reports that a recovery has a place, or has had one.
func (s *Set) mayBegin() bool {
	r, in, now := s.recovery, &s.cohort.intake, s.host.Now
	if r.beganAt != 0 {
		return true
	}
	if in.prune(s.cohort, now); len(in.places) >= recoveringFactor*s.cohort.small {
		if r.obstacle = awaitsPlace; in.unheard {
			r.obstacle = Unheard
		}
		return false
	}
	r.beganAt, in.places = now, append(in.places, place{s, now})
	return true
}

func (in *intake) prune(of *cohort, now shard.Instant) {
	if in.prunedAt == now {
		return
	}
	in.prunedAt, in.unheard = now, false
	for i, p := range in.places {
		if r := p.set.recovery; r != nil && r.obstacle == Unheard {
			in.places[i].since, in.unheard = now, true
		}
	}
	in.places = slices.DeleteFunc(in.places, func(p place) bool {
		s := p.set
		underWay := s.cohort == of && s.recovery != nil || s.primary != nil && !s.primary.started()
		return s.closed || !underWay || now.Sub(p.since) > placeLife
	})
}

// hasTurnToRepeat lets a large cohort's shards take turns to ask for what seldom changes.
func (s *Set) hasTurnToRepeat() bool {
	return !s.cohort.large() || (int(s.copy.ID)+s.recovery.asks)%min(1+*s.cohort.planned/rereadShards, maxRereadTurns) == 0
}

// delayAt returns about how long a step for all of a large cohort's shards takes a node, as far as its answers show.
func (c *cohort) delayAt(p *peer.Peer) time.Duration {
	return min(2*max(p.Slack(), p.Queueing()), c.backlog())
}

// recruitsDelay returns how much longer a large cohort's turn lasts, because joiners that answer are late.
// A successor would have to begin with them again.
func (p *primary) recruitsDelay() (longest time.Duration) {
	for _, o := range p.others {
		if o.stage != listed && o.heardAt != 0 {
			longest = max(longest, 2*p.cohort.delayAt(o.peer))
		}
	}
	return longest
}

// noteInvitation follows a search's own choice of a joiner, or that one's catching up.
func (c *cohort) noteInvitation(joiner shard.Member, now shard.Instant) {
	if c.invitedAt == nil {
		c.invitedAt = make(map[shard.Member]shard.Instant)
	}
	c.invitedAt[joiner] = now
}

// invitedByCohort returns the best option that other shards of a large cohort have lately invited, or nil.
// Their work makes that node late, so this shard would by itself choose another, and split the cohort (S17).
func (p *primary) invitedByCohort() *peer.Peer {
	if !p.cohort.large() || p.mayMissPackets() {
		return nil
	}
	for _, option := range p.search.options {
		at, invited := p.cohort.invitedAt[option.Member()]
		if invited && p.host.Now.Sub(at) < choiceLife && p.find(option.Member()) == nil && option.Answers(answerLife+p.cohort.backlog()) &&
			!p.dismissed(option) && !slices.Contains(p.search.ruledOut, option) && !p.node.benched(option.Member()) {
			return option
		}
	}
	return nil
}

// otherAtWork reports that another member is getting through a large cohort, or has begun to and is only late.
// One that answers promptly gets no more than its turn.
func (s *Set) otherAtWork() bool {
	if !s.cohort.large() || s.declaration.intent.Epoch == s.copy.Config().Epoch {
		return false
	}
	var late time.Duration
	for _, m := range s.copy.Config().Members {
		if m.Node != s.host.Self.Node {
			late = max(late, s.cohort.delayAt(s.host.Peers.Get(m.Node)))
		}
	}
	now, turn := s.host.Now, min(lateTurns*late, recoveryTurn+late)
	return now.Sub(s.cohort.takenAt) < reportLife+late || now.Sub(max(s.recovery.beganAt, s.testimonies.intentAt)) < turn
}

// expectedSurvivor returns a member of a large cohort that runs as listed, or "". Its answers to pings stand for its reports.
func (s *Set) expectedSurvivor() shard.NodeID {
	for _, m := range s.copy.Config().Members {
		if !s.cohort.large() || m.Node == s.host.Self.Node {
			continue
		}
		if p := s.host.Peers.Get(m.Node); p.Member() == m && p.Answers(reportLife+s.cohort.backlog()) {
			return m.Node
		}
	}
	return ""
}

// leavesToMembers reports that a large cohort's shard cannot be recovered from here yet, whatever the followers
// hold, because another member is away or goes first. So only the one that will propose asks the whole group.
func (s *Set) leavesToMembers() bool {
	return s.cohort.large() && s.recovery.widenedAt == 0 && !s.recoveryTurnOver() && s.anotherMayGoFirst()
}

// owesFollowersTime reports that some follower has been asked late, and may yet show a commit that this disk lacks (S9).
// Without the wait, it would have had its say while the members were away.
func (s *Set) owesFollowersTime() bool {
	r := s.recovery
	unheard := func(node shard.NodeID) bool {
		_, member := s.copy.Config().Listed(node)
		return !member && r.reports[node].at == 0
	}
	return r.heldBack && (r.widenedAt == 0 || s.host.Now.Sub(max(r.widenedAt, s.host.AwokeAt)) < recoveryGrace) && slices.ContainsFunc(s.informants(), unheard)
}
