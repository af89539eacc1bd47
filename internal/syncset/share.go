package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Rule S12. The secondaries feed the tree, and would hear of a commit one trip after
// their primary. So a primary that waits for nobody else offers them what it has
// fsynced, and they tell each other what they have. Whoever first knows that all
// three have an entry commits it. A far secondary then feeds its followers before
// its acknowledgement has even reached the primary.
//
// Invariant: an offered entry may be committed without the primary's knowledge. So
// no joiner is proposed, and no proof is made, that could lack one.

// offer raises what the secondaries may commit between them.
func (p *primary) offer() {
	if p.ownDisk.synced > p.offered && p.started() && p.waitsOnlyForMembers() && len(p.host.Layout.Holders(p.copy.ID)) > shard.FullSet {
		p.offered = p.ownDisk.synced
	}
}

func (p *primary) waitsOnlyForMembers() bool {
	return len(p.others) == shard.FullSet-1 && !slices.ContainsFunc(p.others, func(o *other) bool { return o.standing != listed })
}

// joinerLacksOffer reports that a joiner holds the commit position below an entry
// that the secondaries may have committed.
func (p *primary) joinerLacksOffer() bool {
	return slices.ContainsFunc(p.others, func(o *other) bool { return o.standing == counted && o.synced < p.offered })
}

// sibling returns the other secondary, if this node is one and may share commits.
func (s *Set) sibling() (shard.Member, bool) {
	c, l := s.copy, &s.leader
	config := c.Config()
	if l.offered == 0 || l.epoch != config.Epoch || l.epoch < c.Highest() || c.Frozen() || len(config.Members) != shard.FullSet {
		return shard.Member{}, false
	}
	first, second := config.Members[1], config.Members[2]
	if second == s.host.Self {
		return first, true
	}
	return second, first == s.host.Self
}

// tellSibling follows an fsync. Like an acknowledgement, it is fenced by S7.
func (s *Set) tellSibling() {
	if m, ok := s.sibling(); ok {
		s.node.stored = wire.Stored{Epoch: s.leader.epoch, Position: s.disk.synced.Position}
		s.host.Peers.Get(m.Node).Send(wire.Live, s.copy.ID, &s.node.stored)
	}
}

func (s *Set) onStored(from *peer.Peer, m *wire.Stored) {
	if sibling, ok := s.sibling(); ok && from.Member() == sibling && m.Epoch == s.leader.epoch {
		s.leader.siblingHas = max(s.leader.siblingHas, m.Position)
		s.commitShared()
	}
}

// commitShared commits what all three disks have. The three positions are on one
// line, since an epoch has one primary and that primary never cuts its log.
func (s *Set) commitShared() {
	floor := min(s.leader.offered, s.leader.siblingHas, s.disk.synced.Position)
	if floor <= s.copy.Committed().Position {
		return
	}
	if _, ok := s.sibling(); ok {
		s.copy.Commit(floor)
	}
}
