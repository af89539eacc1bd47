package syncset

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Rule S16: a role is a turn that only progress renews. A node may answer every ping, and
// still be unable to reach the control store, a recruit or its own disk. So nobody asks why
// a shard stands still. Once the turn is over, a member that could commit takes the shard.

// noProgress is the cause of a takeover by this rule.
const noProgress = "the primary made no progress"

// turn is what a member has seen of its shard's progress.
type turn struct {
	committed  shard.Position // At the last tick.
	keptUpAt   shard.Instant  // When that last moved, or nothing waited for it.
	wholeAt    shard.Instant  // When the shard last made progress with three members.
	restedTo   shard.Instant  // Until then, it needed no progress of its own.
	termFrom   shard.Position // What was committed when the term began.
	fruitless  int            // Terms in a row that have committed nothing.
	askedAt    shard.Instant  // When it last considered taking the shard.
	readySince shard.Instant  // It could have committed every time since then.
}

func (s *Set) noteProgress() {
	t, committed := &s.turn, s.copy.Committed().Position
	if committed != t.committed || committed >= s.copy.Last().Position {
		t.committed, t.keptUpAt = committed, s.host.Now
	}
	if len(s.copy.Config().Members) == shard.FullSet {
		t.wholeAt = max(t.wholeAt, s.progressAt())
	}
}

// progressAt returns when the shard was last seen both to commit and to end rounds.
func (s *Set) progressAt() shard.Instant { return min(s.turn.keptUpAt, s.copy.Proven()) }

// begin follows a change of the primary.
func (t *turn) begin(committed shard.Position) {
	if t.fruitless++; committed != t.termFrom {
		t.fruitless = 0
	}
	t.termFrom = committed
}

// overtime returns by how much this primary has outstayed its turn. It has made no progress
// since the turn began, or has waited that long for a swap that it needs.
func (p *primary) overtime() time.Duration {
	p.noteProgress() // A commit since the last tick counts.
	since := p.progressAt()
	if p.shortfall() == NoThirdDisk && !p.reachesEnough() {
		since = min(since, p.turn.wholeAt) // Its rounds end, and yet the next write would wait.
	}
	if !p.needsSwap() {
		p.settledAt = p.host.Now
	}
	since = max(min(since, p.settledAt), p.term.since, p.host.AwokeAt, p.turn.restedTo)
	length := turnLength
	if !p.started() { // Each predecessor may only have needed longer.
		length <<= min(p.turn.fruitless, maxDoublings)
	}
	if count(p.others, p.stoppedAcknowledging) == shard.FullSet-1 {
		length -= peer.HealWait // So its successor's second of listening ends with the turn. It could evict nobody in that time.
	}
	if p.host.Now.Sub(since) <= length {
		return 0
	}
	excuse := p.recruitsDelay()
	if p.waitsOutHungDisks() {
		excuse = max(excuse, searchPatience-turnLength) // A successor would have to find them all again.
	}
	for _, o := range p.others {
		if o.lag != current {
			// A successor would have to wait for the same copy, and the shards take turns at that.
			excuse = max(copyPatience, min(o.delay.gainedAt, o.heardAt).Sub(since))
		} else if o.stage == listed && o.fault < closed {
			excuse = max(excuse, o.excuse(since))
		}
	}
	return p.host.Now.Sub(since) - length - excuse
}

// excuse returns how much of a standstill since a time a member's link and load can explain.
// Each answer to a ping would renew the grace, so one that answers nothing else gets none.
func (o *other) excuse(since shard.Instant) time.Duration {
	earned := o.peer.Slack()
	if !o.peer.OnlyAnswersPingsAfter(since) {
		earned = max(earned, o.peer.Grace(o.since, since))
	}
	return o.peer.Allowance() + earned
}

// stoppedAcknowledging reports that a member has worked, and has since said nothing of the shard for most of a turn.
func (p *primary) stoppedAcknowledging(o *other) bool {
	return o.stage == listed && o.heardAt != 0 && p.host.Now.Sub(o.heardAt) > turnLength-peer.HealWait
}

// needsSwap reports that only a swap stands between the primary and a new generation, or the eviction of a faulty member.
func (p *primary) needsSwap() bool {
	due := p.proposal != nil || slices.ContainsFunc(p.others, func(o *other) bool { return o.stage == counted })
	return due && (p.sealed() || slices.ContainsFunc(p.others, func(o *other) bool { return o.fault != sound }))
}

// considerYield offers the shard to one more secondary with each second of overtime.
// A primary that hears no acknowledgements takes them all for silent, so those get offers too.
func (p *primary) considerYield() {
	over := p.overtime()
	if over <= 0 || p.host.Now.Sub(p.yieldedAt) < resendEvery {
		return
	}
	p.yieldedAt = p.host.Now
	heirs := slices.DeleteFunc(p.successors(), func(m shard.Member) bool { return p.find(m).fault > silent })
	slices.SortStableFunc(heirs, func(a, b shard.Member) int { return cmp.Compare(p.find(a).fault, p.find(b).fault) })
	for _, m := range heirs {
		if over > 0 {
			p.find(m).peer.Send(wire.Control, p.copy.ID, &wire.Yield{Epoch: p.copy.Config().Epoch})
		}
		over -= handoverWait
	}
}

// onYield takes the shard if the primary's entries and rounds arrive here, and it could do better.
func (s *Set) onYield(from *peer.Peer, m *wire.Yield) {
	if s.maySucceed(from, m.Epoch) && s.host.Now.Sub(s.leader.heardAt) < secondaryPatience+from.Slack() && s.couldDoBetter() {
		s.succeed(noProgress, true)
	}
}

// othersHadTheirTurn reports that a restarted member need wait no longer for those that answer
// and go before it. They then count as silent, which S9 allows for.
func (s *Set) othersHadTheirTurn() bool {
	return s.recoveryTurnOver() && s.couldDoBetter()
}

func (s *Set) recoveryTurnOver() bool {
	waited := s.host.Now.Sub(max(s.recovery.beganAt, s.host.AwokeAt, s.copy.Proven()))
	return waited > recoveryTurn+s.host.Peers.Slack() && !s.otherAtWork()
}

// couldDoBetter reports that this node has heard the control store, and enough nodes for a commit,
// whenever it was asked in the last second. After a cut or an outage of the store, the node
// whose turn it was gets that long to go on by itself.
func (s *Set) couldDoBetter() bool {
	t, now, slack := &s.turn, s.host.Now, s.host.Peers.Slack()
	hearsStore, enough := s.hearsStore(), s.reachesEnough()
	if !hearsStore || !enough || now.Sub(t.askedAt) > reportLife+slack {
		t.readySince = now
	}
	t.askedAt = now
	return now.Sub(t.readySince) >= peer.HealWait
}

// reachesEnough reports that the nodes which answer this one could make progress with it (S12).
func (s *Set) reachesEnough() bool {
	layout, reached := s.host.Layout, []shard.NodeID{s.host.Self.Node}
	enough := func(hosts int) bool { return layout.Hosts(reached) >= hosts && !s.lacksRegion(reached) }
	for _, node := range s.informants() {
		if node == s.host.Self.Node {
			continue
		}
		p := s.host.Peers.Get(node)
		if p.Watch(pingEvery); !p.Answers(answerLife + p.Allowance() + p.Slack()) {
			continue
		}
		if reached = append(reached, node); enough(shard.FullSet) {
			return true
		}
	}
	// Where writes need a third disk, two hosts can still end rounds.
	lacksRounds := s.host.Now.Sub(s.copy.Proven()) >= searchPatience && !s.holdsOpenWrite()
	return enough(shard.MinSet) && (lacksRounds || !layout.NeedsThreeDisks(s.copy.ID))
}
