package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// enlistee is a follower that a secondary sends its log to. Nothing commits without that secondary.
//
// Invariant: from its proposal on, it has synced every entry that the secondary has acknowledged,
// and has answered since every such round (S11). So a primary that was only slow goes on, and
// the swap may land at any time.
type enlistee struct {
	shard.Member
	peer     *peer.Peer
	since    shard.Instant
	proposed bool
	unfit    bool // It is far behind, or short of room.

	sent, synced    shard.Point
	attempt         wire.Attempt
	asked, answered relayedRound
}

// relayedRound is a question to an enlistee.
type relayedRound struct {
	at    shard.Instant // On this node's clock.
	round shard.Instant // The primary's last by then, on its clock.
}

// covers reports that the invariant holds for an enlistee, so that it may be proposed.
func (s *Set) covers(j *enlistee) bool {
	return j.proposed || j.synced == s.copy.Last() && j.answered.at != 0 && j.answered.round == s.leader.round
}

// relay sends an enlistee the entries and the round that it lacks. One question is open at a time.
func (s *Set) relay(j *enlistee) {
	c, l, now := s.copy, &s.leader, s.host.Now
	owes := j.answered.at == 0 || j.answered.round != l.round || j.synced.Position < l.matched.Position
	var round shard.Instant
	if now > j.asked.at && (j.asked == j.answered && j.asked.round != l.round || owes && (j.asked.at == 0 || now.Sub(j.asked.at) >= resendEvery+j.peer.Allowance()+j.peer.Slack())) {
		j.asked, round = relayedRound{now, l.round}, now
	}
	for (j.sent.Position < l.matched.Position || round != 0) && j.peer.Backlog(wire.Live) < maxBacklogBytes {
		entries, ok := c.ReadAtHand(j.sent.Position+1, l.matched.Position, maxAppendBytes)
		if !ok {
			j.sent = l.matched // Its rejection will say what it needs.
			continue
		}
		if len(entries) == 0 && round == 0 {
			return
		}
		j.peer.Send(wire.Live, c.ID, &wire.Append{
			To: j.Boot, Epoch: l.epoch, Attempt: j.attempt, Prev: j.sent, Commit: c.Committed().Position, Round: round, Entries: entries,
		})
		if round = 0; len(entries) > 0 {
			j.sent = entries[len(entries)-1].Point
		}
	}
}

// awaitedJoiners yields those that a swap may yet make members.
func (s *Set) awaitedJoiners(yield func(*enlistee) bool) {
	for _, j := range s.enlistment.joiners {
		if j.proposed && s.enlistment.epoch == s.copy.Highest() && !yield(j) {
			return
		}
	}
}

// limitToJoiners takes out of an acknowledgement what those have yet to give.
func (s *Set) limitToJoiners(ack *wire.Ack) {
	for j := range s.awaitedJoiners {
		if ack.Round = min(ack.Round, j.answered.round); j.synced.Position < ack.Synced.Position {
			ack.Synced = j.synced
		}
	}
}

func (s *Set) onRelayedAck(j *enlistee, m *wire.Ack) {
	if m.Epoch != s.enlistment.epoch || !j.proposed && m.Round < j.answered.at || s.outdated() {
		return
	}
	if m.Round == j.asked.at && j.answered != j.asked {
		if j.answered = j.asked; !j.proposed {
			j.synced = shard.Point{} // It may have freed its copy since its last answer.
		}
	}
	if m.Synced.Position > j.synced.Position && s.copy.AtHand(m.Synced.Position) && s.copy.Holds(m.Synced) {
		j.synced = m.Synced
	}
	j.unfit = m.Space != wire.Ample || m.Backlogged
	if j.proposed && s.leader.peer != nil {
		s.acknowledge()
	} else {
		s.Review()
	}
}

func (s *Set) onRelayedReject(j *enlistee, m *wire.Reject) {
	if m.Attempt != j.attempt || s.outdated() || s.leader.epoch != s.enlistment.epoch {
		return
	}
	if !s.copy.AtHand(m.Committed.Position) { // It will reject the next round too.
		return
	}
	point, held := s.copy.PointAt(m.Committed.Position)
	if !held || point == j.sent || !j.proposed && s.copy.IsBacklog(point.Position, joinGap) {
		j.unfit = true
		return
	}
	j.sent, j.attempt, j.asked = point, j.attempt+1, relayedRound{}
	s.relay(j)
}
