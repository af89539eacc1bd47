package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// After a loss of all power the control store needs a second or two for its election, and until then no copy has
// a config. A node that was a member spends that time on what its recovery (S9) would otherwise do step by step.
// It decides nothing: all that it prepares is dropped unless the store answers with the config that it expects.

// preparation is that work for one copy. It is the zero value on a follower, and once the copy has a config.
type preparation struct {
	epoch     shard.Epoch // Of the last config that an earlier run saw.
	members   []shard.Member
	witnesses *shard.Witnesses // The store's, once it has answered.
	watermark *shard.Point     // Likewise.
}

func newPreparation(seats shard.Seats, self shard.NodeID) preparation {
	if len(seats.Last) == 0 {
		return preparation{}
	}
	epoch := seats.Last[0].Epoch
	members := seats.MembersAt(epoch)
	if !slices.Contains(shard.Nodes(members), self) {
		return preparation{}
	}
	return preparation{epoch: epoch, members: members}
}

func (s *Set) prepares() bool { return s.preparation.epoch != 0 }

// prepare reads the request ids, opens the links that the inquiry will take, and has all three reads of the store wait together.
func (s *Set) prepare() {
	p := &s.preparation
	s.wantIndex()
	if !s.onBeat() {
		return
	}
	s.readConfig()
	if p.witnesses == nil {
		s.host.Witness.ReadWitnesses(s.copy.ID, p.epoch)
	}
	if p.watermark == nil {
		s.host.Witness.Watermark(s.copy.ID, shard.Point{})
	}
	if s.cohort.linkedAt == s.host.Now {
		return
	}
	s.cohort.linkedAt = s.host.Now
	for _, node := range s.informants() {
		if node == s.host.Self.Node {
			continue
		}
		other := s.host.Peers.Get(node)
		if slices.Contains(shard.Nodes(p.members), node) {
			other.Watch(resendEvery)
			s.openLanes(other)
		} else if !other.Answers(reserveEvery) {
			other.Watch(resendEvery)
		}
	}
}

// endPreparation follows a change of the config. It hands the store's answers to a recovery of the expected one.
func (s *Set) endPreparation() {
	p, epoch := s.preparation, s.copy.Config().Epoch
	if epoch == 0 {
		return
	}
	s.preparation = preparation{}
	if s.recovery == nil || p.epoch != epoch {
		return
	}
	s.recovery.watermark = p.watermark
	if p.witnesses != nil {
		s.list = witnessList{epoch: epoch, nodes: p.witnesses.Nodes, digest: shard.DigestOf(p.witnesses.Nodes)}
	}
}
