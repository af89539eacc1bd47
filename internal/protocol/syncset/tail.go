package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A follower whose log goes further than every member's was a joiner. Its last entries were confirmed if its
// swap landed and has been forgotten, and nobody can tell whether it did. So a recovery keeps them (S10).

// Outrun is the problem of a restarted member until it has those entries.
const Outrun = "it restarted, and is fetching writes that only a follower has; " +
	"if this lasts, `cascade recover` --members-stopped --accept-loss goes on from the longest log"

// outrunBy reports that a follower's log may hold a commit which this restarted member lacks.
func (s *Set) outrunBy(node shard.NodeID) bool {
	_, member := s.copy.Config().Listed(node)
	return !member && s.host.StoreRestart != "" && s.lacksPartOf(s.recovery.reports[node].Last) && !s.provesWhole()
}

func (s *Set) askForTails() {
	c := s.copy
	for _, node := range s.informants() {
		if s.outrunBy(node) {
			m := &wire.Append{To: s.host.Peers.Get(node).Boot, Prev: c.Last(), Commit: c.Committed().Position}
			s.host.Peers.Get(node).Send(wire.Control, c.ID, m)
		}
	}
}

// sendTail answers with what follows the asker's log, or else with what follows the commits of both.
func (s *Set) sendTail(to *peer.Peer, m *wire.Append) {
	c := s.copy
	if c.Frozen() || to.Backlog(wire.Live) >= maxBacklogBytes {
		return
	}
	prev, held := m.Prev, true
	if !c.Holds(prev) {
		prev, held = c.PointAt(max(m.Commit, c.Committed().Position))
	}
	if !held || prev == c.Last() {
		return
	}
	if entries, _ := c.Read(prev.Position+1, c.Last().Position, maxAppendBytes); len(entries) > 0 {
		to.Send(wire.Live, c.ID, &wire.Append{To: to.Boot, Prev: prev, Entries: entries})
	}
}

// takeTail treats entries as if their primary's own append had arrived before the restart. The log's rank only rises.
func (s *Set) takeTail(from *peer.Peer, m *wire.Append) {
	c, end := s.copy, m.Entries[len(m.Entries)-1].Point
	if s.recovery == nil || c.Frozen() || s.outdated() || s.Joining() || !s.outrunBy(from.ID) {
		return
	}
	if end.Epoch > c.Config().Epoch || !end.Outranks(c.Last()) {
		return
	}
	if s.fallsShort(c.Last()) { // Its disk has gone back, and these entries would hide that.
		return
	}
	if _, fit := c.Extend(m.Prev, m.Entries); fit == replica.Matches {
		s.follow(leader{})
		s.sync(c.Last())
	}
}
