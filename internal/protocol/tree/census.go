package tree

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// census adds up how many followers lag, on the way up the tree, so that a primary
// can slow down for them. It counts nodes, not shards, and rides on pings.
type census struct {
	advancing, lagging bool
	below, above       []*peer.Peer
}

func (s *census) add(b *Branch) {
	if !b.copy.IsMember() && b.host.Layout.Arriving(b.copy.ID, b.host.Self.Node) {
		return // It lags on purpose, and nobody reads it.
	}
	now := b.host.Now
	for _, ch := range b.children {
		if !slices.Contains(s.below, ch.peer) {
			s.below = append(s.below, ch.peer)
		}
	}
	var up *peer.Peer
	if primary := b.copy.Config().Primary(); b.copy.IsMember() && primary != b.host.Self {
		up = b.host.Peers.Get(primary.Node)
	} else if b.parent != nil {
		up = b.parent.peer
		if now.Sub(b.fedAt) < laggingAfter {
			s.advancing = true
			s.lagging = b.lagsForItsLoad() || s.lagging
			b.node.lateness.add(b)
		}
	} else if b.pastGrace() && b.last != "" {
		// It has stopped its feed for its disk's sake, and its last parent must hear so.
		up, s.advancing, s.lagging = b.host.Peers.Get(b.last), true, true
		up.Watch(pingEvery)
	}
	if up != nil && !slices.Contains(s.above, up) {
		s.above = append(s.above, up)
	}
}

// comeback is where a copy stood when its feed resumed after an absence. It is zero once the copy has caught up or has gained too little.
type comeback struct {
	at     shard.Instant
	logged shard.LogTime
}

// noteComeback comes before a feed is noted in fedAt.
func (b *Branch) noteComeback() {
	now := b.host.Now
	if absent := now.Sub(max(b.fedAt, b.copy.Proven())) > shard.MaxAge; absent {
		_, logged := b.host.State.Applied(b.copy.ID)
		b.comeback = comeback{now, logged}
	}
}

// lagsForItsLoad reports that the copy is behind, and that only fewer writes would help. One that was away is behind
// whatever the load, and would throttle everybody for as long as it catches up (T5). So it counts only once it gains too little to catch up soon.
func (b *Branch) lagsForItsLoad() bool {
	now, proven := b.host.Now, b.copy.Proven()
	lags := proven != 0 && now.Sub(proven) > b.usual+laggingAfter
	if b.comeback.at != 0 && (!lags || b.gainsTooLittle()) {
		b.comeback = comeback{}
	}
	return lags && b.comeback.at == 0
}

// gainsTooLittle reports that the copy would need longer to catch up than it was away. It allows shard.MaxAge
// for shards that take turns, and for a long link that starts slowly.
func (b *Branch) gainsTooLittle() bool {
	_, logged := b.host.State.Applied(b.copy.ID)
	moved := time.Duration(logged-b.comeback.logged) * time.Millisecond
	return b.host.Now.Sub(b.comeback.at)*2-moved > shard.MaxAge
}

// Tick comes after the Tick of every Branch.
func (n *Node) Tick() {
	n.branches = slices.DeleteFunc(n.branches, func(b *Branch) bool { return b.resting })
	n.merging.review(n.branches)
	s := &n.census
	var sum peer.Census
	if s.advancing {
		if sum.Followers = 1; s.lagging {
			sum.Lagging = 1
		}
	}
	for _, p := range s.below {
		// Shards may have different trees, so a node can be both above and below.
		if !slices.Contains(s.above, p) {
			sum.Add(p.Below)
		}
	}
	if s.lagging {
		sum.Lagging = sum.Followers // Those below may get too little to notice, but are no fresher.
	}
	n.lateness.review(n.host.Now)
	if n.host.Level >= shard.Level6 {
		n.lateness.count(&sum)
	}
	most := uint32(len(n.host.Layout.Nodes))
	sum.Followers, sum.Lagging = min(sum.Followers, most), min(sum.Lagging, most)
	sum.Late, sum.Losing = min(sum.Late, sum.Followers), min(sum.Losing, sum.Followers)
	for _, p := range n.host.Peers.All() {
		if slices.Contains(s.above, p) {
			p.SetReport(sum)
		} else {
			p.SetReport(peer.Census{})
		}
	}
	*s = census{below: s.below[:0], above: s.above[:0]}
}
