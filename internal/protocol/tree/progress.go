package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A standby tells its watchers how far it has come, and sends them no entries (T8).

// progressShards is how many shards it tells of at a time, between the frames that have all.
const progressShards = 16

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

// tellProgress sends each watcher one frame for many shards. It needs no timer, since a
// node that has entries to tell of is awake.
func (n *Node) tellProgress() {
	now := n.host.Now
	if !n.watched || now.Sub(n.toldAt) < progressEvery {
		return
	}
	// Whole intervals of the node's clock keep the quiet shards in the same frames.
	all := now/shard.Instant(quietEvery) != n.toldAt/shard.Instant(quietEvery)
	n.toldAt, n.watched = now, false
	// A parent's fault is seldom one shard's, so a few shards show it. They take turns.
	told := 0
	for range n.branches {
		n.toldLast = (n.toldLast + 1) % len(n.branches)
		b := n.branches[n.toldLast]
		n.watched = n.watched || len(b.watchers) > 0
		if b.tellWatchers(all) {
			told++
		}
		if told == progressShards && !all {
			return
		}
	}
}

// tellWatchers reports whether it had anything to tell.
func (b *Branch) tellWatchers(evenIfQuiet bool) (told bool) {
	progress := &b.node.progress
	for _, w := range b.watchers {
		committed, dated := b.copy.Committed().Position, evenIfQuiet || w.proven == 0
		if (dated || w.sent < committed) && w.peer.Backlog(wire.Live) < liveBacklog {
			w.sent, *progress = committed, wire.Progress{Ticket: w.ticket, Committed: committed}
			if dated {
				w.proven, progress.Proven = b.copy.Proven(), b.copy.Proven()
			}
			w.peer.Send(wire.Live, b.copy.ID, progress)
			told = true
		}
	}
	return told
}
