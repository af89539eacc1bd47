package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A new primary that has no third disk can serve no reads while its log ends in writes that may have been
// confirmed (S12). Its predecessor knows whether they were. So if that one still runs, it is asked first.

// legacy is that question, and its answer.
type legacy struct {
	from      shard.Epoch // The predecessor led in every epoch from this one to the takeover. Zero if that is not known.
	inquiry   question
	answered  bool
	committed shard.Point // If it is set, nothing after it has ever committed.
}

// awaitsLegacy asks the predecessor, and reports that the takeover waits for its answer.
func (s *Set) awaitsLegacy() bool {
	l, config, old := &s.legacy, s.copy.Config(), s.term.predecessor
	lacksThird := len(config.Members) < shard.FullSet && s.concede(s.turn.wholeAt) == forReads
	if l.from == 0 || l.answered || !lacksThird || !config.Has(old) || !s.holdsOpenWrite() ||
		!s.host.Peers.Get(old.Node).Lively() || s.host.Now.Sub(s.adoptedAt) > reportLife {
		return false
	}
	s.ask(&l.inquiry, []shard.NodeID{old.Node}, func(shard.NodeID) bool { return true }, &wire.Inquiry{Config: config})
	return true
}

// onLegacyReport takes the answer. The inquiry has deposed its sender, which alone could have committed what follows an entry of its own.
func (s *Set) onLegacyReport(from *peer.Peer, m *wire.Report) {
	l, c := &s.legacy, s.copy
	if l.inquiry.askedAt == nil || s.primary != nil || from.Member() != s.term.predecessor || m.Epoch != c.Config().Epoch {
		return
	}
	if l.answered = true; m.Verified && m.Committed.Epoch >= l.from && c.InGeneration() {
		l.committed = m.Committed
	}
	s.Review()
}

// dropUnconfirmed comes just before a takeover's start entry.
func (s *Set) dropUnconfirmed() {
	if last := s.legacy.committed; last.Position != 0 && last.Position >= s.copy.Committed().Position && s.copy.Holds(last) {
		s.copy.DropAfter(last.Position)
	}
	s.legacy = legacy{}
}
