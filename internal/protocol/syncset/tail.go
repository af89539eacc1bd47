package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A follower whose log goes further than every member's was a joiner. Its last entries were confirmed if its
// swap landed and has been forgotten, and nobody can tell whether it did. So a successor keeps them (S10).

// Outrun is the problem of a member until it has those entries.
const Outrun = "it is fetching writes that only another node has; " +
	"if this lasts, check that node and its links, and then run `cascade recover`"

// mayOutrun reports that a node may hold commits which this member never acknowledged. Only a primary's
// own swap commits entries of the epoch before, and then only its disk need show that.
func (s *Set) mayOutrun(node shard.NodeID) bool {
	config, v := s.copy.Config(), &s.declaration.vouching
	if _, member := config.Listed(node); s.recovery != nil && !s.provesWhole() {
		if member { // One that is ahead has the first turn (S9, S16).
			return s.recovery.turnOver && !slices.ContainsFunc(config.Members, func(m shard.Member) bool {
				return m.Node != s.host.Self.Node && !s.answers(s.recovery.reports[m.Node])
			})
		}
		return s.host.StoreRestart != ""
	}
	return v.epoch == config.Epoch && v.doubtsPrimary && node != config.Primary().Node
}

// outrunBy reports that a node's log may hold a commit which this member lacks.
func (s *Set) outrunBy(node shard.NodeID) bool {
	r := s.reportOf(node)
	switch {
	case r.at == 0 || !mayGoFurther(s.copy, r.Last):
		return false
	case s.recovery != nil:
		return s.recovery.checked.lacks(s.copy, r.Last) && s.mayOutrun(node)
	default:
		return s.mayOutrun(node) && !s.copy.Contains(r.Last)
	}
}

func (s *Set) reportOf(node shard.NodeID) report {
	if s.recovery != nil {
		return s.recovery.reports[node]
	}
	return s.declaration.vouching.reports[node]
}

func (s *Set) onTailReport(from *peer.Peer, m *wire.Report) {
	if v := &s.declaration.vouching; v.doubtsPrimary && m.Epoch == v.epoch {
		if v.reports == nil {
			v.reports = make(map[shard.NodeID]report)
		}
		v.reports[from.ID] = report{Report: *m, from: from.Member(), at: s.host.Now}
	}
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
	prev := m.Prev
	entries, held := c.ReadAtHand(prev.Position+1, c.Last().Position, maxAppendBytes)
	if held && len(entries) == 0 && prev.Position < c.Last().Position {
		return // The asker will repeat itself.
	}
	if !c.Holds(prev) {
		if prev, held = c.PointAt(max(m.Commit, c.Committed().Position)); !held {
			return
		}
		entries, _ = c.Read(prev.Position+1, c.Last().Position, maxAppendBytes)
	}
	if len(entries) > 0 {
		to.Send(wire.Live, c.ID, &wire.Append{To: to.Boot, Prev: prev, Entries: entries})
	}
}

// takeTail treats entries as if their primary's own append had arrived before the restart. The log's rank only rises.
func (s *Set) takeTail(from *peer.Peer, m *wire.Append) {
	c, end := s.copy, m.Entries[len(m.Entries)-1].Point
	if s.primary != nil || c.Frozen() || s.outdated() || s.Joining() || !s.outrunBy(from.ID) {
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
