package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
)

// Every tick reviews the shards that are awake. News that a failover waits for brings that review
// forward. It costs as much as a tick, so it comes at most once in a step, and only for such news.

// reviews says when the next one is due.
type reviews struct {
	due        bool
	recruiting bool         // Since the last one, a search has found nobody to invite.
	sought     []*peer.Peer // The options that searches have pinged since then, and have yet to hear.
}

// seek pings an option of a search.
func (n *Node) seek(option *peer.Peer) {
	option.Watch(pingEvery)
	if r := &n.reviews; !option.Lively() && !slices.Contains(r.sought, option) {
		r.sought = append(r.sought, option)
	}
}

// OnPong asks for a review if a node's answer may end a search.
func (n *Node) OnPong(from *peer.Peer) {
	if n.reviews.recruiting && slices.Contains(n.reviews.sought, from) {
		n.ReviewSoon()
	}
}

// ReviewSoon asks for a review before this step ends.
func (n *Node) ReviewSoon() { n.reviews.due = true }

// BeginReview reports whether a review was asked for. If so, the caller reviews every Set that is awake.
func (n *Node) BeginReview() bool {
	due := n.reviews.due
	if due {
		n.reviews.begin()
	}
	return due
}

func (r *reviews) begin() { *r = reviews{sought: r.sought[:0]} }
