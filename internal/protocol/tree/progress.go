package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A standby tells its watchers how far it has come, and sends them no entries (T8).

func (b *Branch) onStandby(from *peer.Peer, m *wire.Standby) {
	b.copy.Inform(from, wire.Control, m.Known)
	if b.outdated(from, m.Ticket) {
		return
	}
	if b.dropChildren(func(ch *child) bool { return ch.peer == from }); !b.mayFeed(from) || b.host.Leaving || b.copy.Proven() == 0 {
		b.decline(from, m.Ticket, wire.Unwilling)
		return
	}
	b.watchers = append(b.watchers, &child{branch: b, peer: from, boot: from.Boot, ticket: m.Ticket, known: b.copy.Config().Epoch})
	b.node.watched = true
}

// outdated reports that a node's request was overtaken by a later one.
func (b *Branch) outdated(from *peer.Peer, ticket wire.Ticket) bool {
	later := func(ch *child) bool { return ch.peer == from && ch.boot == from.Boot && ch.ticket >= ticket }
	return slices.ContainsFunc(b.children, later) || slices.ContainsFunc(b.watchers, later)
}

// tellProgress sends each watcher one frame for all shards. It needs no timer, since a
// node that has entries to tell of is awake.
func (n *Node) tellProgress() {
	now := n.host.Now
	if !n.watched || now.Sub(n.toldAt) < progressEvery {
		return
	}
	// Whole intervals of the node's clock keep the quiet shards in the same frames.
	all := now/shard.Instant(quietEvery) != n.toldAt/shard.Instant(quietEvery)
	n.toldAt, n.watched = now, false
	for _, b := range n.branches {
		for _, w := range b.watchers {
			n.watched = true
			committed, dated := b.copy.Committed().Position, all || w.proven == 0
			if (dated || w.sent < committed) && w.peer.Backlog(wire.Live) < liveBacklog {
				w.sent, n.progress = committed, wire.Progress{Ticket: w.ticket, Committed: committed}
				if dated {
					w.proven, n.progress.Proven = b.copy.Proven(), b.copy.Proven()
				}
				w.peer.Send(wire.Live, b.copy.ID, &n.progress)
			}
		}
	}
}
