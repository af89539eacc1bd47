package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// leader is the primary that a secondary or a joiner takes entries from.
type leader struct {
	peer    *peer.Peer
	boot    shard.BootID
	epoch   shard.Epoch   // Of its last append.
	matched shard.Point   // How far the two logs are known to agree.
	round   shard.Instant // The last that it sent, on its clock.
	heardAt shard.Instant
}

// Joining reports that a primary has lately sent this copy entries or a round.
func (s *Set) Joining() bool {
	return s.leader.peer != nil && s.host.Now.Sub(s.leader.heardAt) < shardPatience
}

// onAppend is rule S3.
func (s *Set) onAppend(from *peer.Peer, m *wire.Append) {
	c := s.copy
	switch {
	case m.To != s.host.Self.Boot:
		return // It is meant for the member that this node was (S8).
	case m.Epoch == 0 && len(m.Entries) == 0:
		s.sendTail(from, m)
		return
	case m.Epoch == 0:
		s.takeTail(from, m)
		return
	case m.Epoch < c.Highest():
		c.Inform(from, wire.Live, m.Epoch)
		s.reject(from, m)
		return
	}
	c.See(m.Epoch)
	if s.primary != nil {
		s.stepDown(from.ID)
	}
	switch next := (leader{peer: from, boot: from.Boot, epoch: m.Epoch}); {
	case s.leader.peer != from && m.Epoch == s.leader.epoch && !c.IsMember():
		s.leader = next // A primary and a secondary that both want this joiner send the same line.
	case s.leader.peer != from || s.leader.boot != from.Boot || m.Epoch > s.leader.epoch+1:
		s.follow(next)
	case m.Epoch != s.leader.epoch:
		s.leader = next // Nobody else has led in between, so nothing is cut, and the fsyncs under way still count.
	}
	s.leader.heardAt = s.host.Now
	from.Led()
	if c.Frozen() {
		s.fedAt = s.host.Now
		s.reject(from, m)
		return
	}
	matched, fit := c.Extend(m.Prev, m.Entries)
	if fit == replica.Conflicts && matched.Position <= m.Commit {
		c.Taint(from.ID, "the primary has committed a different entry")
	}
	if fit != replica.Matches {
		if !c.IsMember() && s.host.Disk.Space != wire.Ample {
			s.acknowledge() // Only that tells of its disk. A primary that can do without it then sends no backlog.
		}
		s.reject(from, m)
		return
	}
	s.fedAt = s.host.Now
	s.node.unanswered.noteEntries(from.ID, m.Entries, s.host.Now)
	c.Commit(min(m.Commit, matched.Position))
	c.NoteBacklog(c.Committed().Position < m.Commit)
	if matched.Position > s.leader.matched.Position {
		s.leader.matched = matched
		s.sync(matched)
	}
	if m.Round != 0 {
		s.leader.round = max(s.leader.round, m.Round)
		s.acknowledge()
	}
	for j := range s.awaitedJoiners {
		s.relay(j)
	}
}

func (s *Set) reject(to *peer.Peer, m *wire.Append) {
	to.Send(wire.Live, s.copy.ID, &wire.Reject{Highest: s.copy.Highest(), Attempt: m.Attempt, Committed: s.copy.Committed()})
}

// acknowledge tells the leader what is durable here, unless a higher epoch has
// fenced it (S7), or may have (S19).
func (s *Set) acknowledge() {
	c, l := s.copy, &s.leader
	if l.epoch < c.Highest() || c.Frozen() || s.unconfirmed() {
		return
	}
	ack := &s.node.ack
	*ack = wire.Ack{Epoch: l.epoch, Known: c.Config().Epoch, Round: l.round, Backlogged: s.node.backlogged, Space: s.host.Disk.Space}
	if c.Holds(s.disk.synced) {
		ack.Synced = s.disk.synced
	}
	s.limitToJoiners(ack)
	s.vouchedAt = s.host.Now
	l.peer.Send(wire.Live, c.ID, ack)
}
