package syncset

import (
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file is the round of rule F6. A secondary answers a shard's own round unless it has seen a later
// epoch (S3). So one answer that tells every epoch that it has seen does for all of a primary's shards.

// fellow is what one run of a secondary has answered to shared rounds.
type fellow struct {
	askedAt shard.Instant
	round   shard.Instant  // The last that it answered.
	epochs  freshness.List // The highest that it had seen by then.
}

func (n *Node) fellowOf(m shard.Member) *fellow {
	if n.fellows[m] == nil {
		maps.DeleteFunc(n.fellows, func(old shard.Member, _ *fellow) bool {
			return !slices.ContainsFunc(n.cohorts, func(c *cohort) bool { return slices.Contains(c.members, old) })
		})
		n.fellows[m] = new(fellow)
	}
	return n.fellows[m]
}

// timeRounds decides which rounds a tick begins. Those of the sentries are never spread.
func (n *Node) timeRounds() {
	now, affordable := n.host.Now, roundShards
	if slices.ContainsFunc(n.cohorts, func(c *cohort) bool { return c.sentry != nil }) {
		affordable = sharingRoundShards
	}
	n.roundEvery, n.led = RoundEvery*time.Duration(min(1+(n.led-1)/affordable, maxRoundSpread)), 0
	if n.roundDue = now.Sub(n.roundAt) >= n.roundEvery-Tick/2; n.roundDue {
		n.roundAt = now
	}
	if n.roundDue || now.Sub(n.sharedAt) >= RoundEvery-Tick/2 {
		n.sharedAt = now
	}
}

// Crowded reports that so many shards are awake that their own rounds are spread.
func (n *Node) Crowded() bool { return n.roundEvery > RoundEvery }

// RoundDue reports that this step began a round of the sentries.
func (n *Node) RoundDue() bool { return n.sharedAt == n.host.Now }

// ShareRound sends a shared round to this primary's secondaries, unless another sentry just has.
func (s *Set) ShareRound() {
	for _, o := range s.primary.others {
		if f := s.node.fellowOf(o.Member); f.askedAt != s.host.Now && o.peer.Backlog(wire.Live) < maxBacklogBytes {
			f.askedAt = s.host.Now
			o.peer.Send(wire.Live, 0, &wire.SharedRound{Sent: s.host.Now, Known: f.epochs.Revision()})
		}
	}
}

// OnSharedRound answers one.
func (n *Node) OnSharedRound(from *peer.Peer, m *wire.SharedRound) {
	from.Send(wire.Live, 0, &wire.SharedAck{Asker: from.Boot, Sent: m.Sent, Epochs: n.host.Epochs.Since(m.Known)})
}

// OnSharedAck takes the answer, and reports whether it counts.
func (n *Node) OnSharedAck(from *peer.Peer, m *wire.SharedAck) bool {
	f := n.fellows[from.Member()]
	if f == nil || m.Asker != n.host.Self.Boot || m.Sent <= f.round || m.Sent > f.askedAt {
		return false
	}
	if f.round = m.Sent; !f.epochs.Apply(m.Epochs) {
		f.round = 0
	}
	return f.round != 0
}

// SharedRoundEnd returns the last shared round that all of this primary's secondaries have answered, or zero.
func (s *Set) SharedRoundEnd() shard.Instant {
	if !s.SharesRounds(s) {
		return 0
	}
	at := s.host.Now
	for _, o := range s.primary.others {
		at = min(at, s.node.fellowOf(o.Member).round)
	}
	return at
}

// EndSharedRound proves the shard by a sentry's SharedRoundEnd. If that is not as good as a round of its own, it starts one.
func (s *Set) EndSharedRound(sentry *Set, at shard.Instant) {
	switch {
	case !s.Leads():
	case !s.SharesRounds(sentry):
		s.Round()
		s.copy.Touch()
	case at > s.primary.roundEnd:
		s.primary.roundEnd = at
		s.copy.Prove(freshness.ProofOfRound(at, s.copy.Committed()))
	}
}

// SharesRounds reports that a sentry's SharedRoundEnd is as good as a round of this shard's own (F1). It
// waits for the same nodes and no others, and they know that they are members (S11), and of no later epoch.
func (s *Set) SharesRounds(sentry *Set) bool {
	if !s.Leads() || s.cohort != sentry.cohort || !s.primary.started() || s.proposal != nil || s.copy.Frozen() || s.inDoubt() {
		return false
	}
	epoch := s.copy.Config().Epoch
	return !slices.ContainsFunc(s.primary.others, func(o *other) bool {
		if o.stage != listed || o.known != epoch {
			return true
		}
		highest, _ := s.node.fellowOf(o.Member).epochs.Get(s.copy.ID)
		return highest.Epoch > epoch
	})
}
