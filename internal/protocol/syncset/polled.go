package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// openPoll is a poll that a follower answers once its log is synced up to mark (S13).
type openPoll struct {
	from    *peer.Peer
	answer  wire.Polled
	mark    replica.Mark
	commits []heldCommit
}

type heldCommit struct {
	wire.PolledCommit
	set       *Set
	committed shard.Position // When the poll came.
}

// OnPoll takes a primary's poll. The function finds a shard's Set, or nil.
func (n *Node) OnPoll(from *peer.Peer, m *wire.Poll, setOf func(shard.ID) *Set) {
	if slices.ContainsFunc(n.openPolls, func(o *openPoll) bool { return o.from == from && o.answer.Panel == m.Panel }) {
		return // The disk has yet to catch up with the last.
	}
	o := &openPoll{from: from, answer: wire.Polled{Asker: from.Boot, Panel: m.Panel, Sent: m.Sent}, mark: n.host.Log.End()}
	o.commits = make([]heldCommit, 0, len(m.Commits))
	unsynced := false
	for _, one := range m.Commits {
		s := setOf(one.Shard)
		if s == nil {
			o.answer.Lacking = append(o.answer.Lacking, one.Shard)
			continue
		}
		committed := s.copy.Committed().Position
		o.commits, unsynced = append(o.commits, heldCommit{one, s, committed}), unsynced || committed > s.testimonies.kept
	}
	if !unsynced {
		o.finish()
		return
	}
	n.openPolls = append(n.openPolls, o)
	// A poll reaches many followers at once, and their syncs would hold up a member's on the same disk. Their ticks
	// are spread out, so each waits for its next, unless the answer has far to go.
	if layout := n.host.Layout; layout.Distances.Between(layout.RegionOf(from.ID), layout.RegionOf(n.host.Self.Node)) > Tick {
		n.syncSoon()
	}
}

func (n *Node) answerPolls(synced replica.Mark) {
	n.openPolls = slices.DeleteFunc(n.openPolls, func(o *openPoll) bool {
		if o.mark <= synced {
			o.finish()
		}
		return o.mark <= synced
	})
}

func (o *openPoll) finish() {
	for _, one := range o.commits {
		s := one.set
		s.testimonies.kept = max(s.testimonies.kept, one.committed)
		if s.closed || s.keptCommit() < one.Due {
			o.answer.Lacking = append(o.answer.Lacking, one.Shard)
		}
		if !s.closed && (s.copy.Highest() > one.Epoch || s.keptCommit() > one.Known) {
			s.testify(asker{o.from, o.answer.Asker, wire.Canvass{Sent: o.answer.Sent, Intent: shard.Intent{Epoch: one.Epoch}}})
		}
	}
	o.from.Send(wire.Control, 0, &o.answer)
}
