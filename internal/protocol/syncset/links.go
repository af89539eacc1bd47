package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A link is never measured against its own past, since a slow one would soon count as
// usual. It is measured against the best link to the same region.

// fairTrip returns the part of a peer's round trip that its distance explains.
func (n *Node) fairTrip(to *peer.Peer) time.Duration {
	if len(n.bestTrips) == 0 {
		n.measureTrips()
	}
	best, known := n.bestTrips[n.host.Layout.RegionOf(to.ID)]
	if !known {
		return to.RoundTrip()
	}
	return min(to.RoundTrip(), best+best/2)
}

// measureTrips runs at most once in a tick. A member asks a recruit in each of its regions often enough.
func (n *Node) measureTrips() {
	for _, p := range n.host.Peers.All() {
		if !p.Answers(2 * reserveEvery) {
			continue
		}
		region := n.host.Layout.RegionOf(p.ID)
		if best, known := n.bestTrips[region]; !known || p.RoundTrip() < best {
			n.bestTrips[region] = p.RoundTrip()
		}
	}
}

// detour returns how much longer the peer's answers now take than its distance explains.
func (n *Node) detour(to *peer.Peer) time.Duration {
	return to.RoundTrip() + to.Queueing() - n.fairTrip(to)
}

// slowLink reports that a peer answers, and far later than its distance explains.
func (n *Node) slowLink(to *peer.Peer) bool {
	return to.Lively() && !n.asQuick(to, "")
}

// asQuick reports that a node's link is about as good as that of the member whose seat it would take.
// With no member named, that is the primary.
func (n *Node) asQuick(to *peer.Peer, member shard.NodeID) bool {
	bound := slowFloor + n.host.Peers.Slack()
	if member != "" {
		bound += n.detour(n.host.Peers.Get(member))
	}
	return n.detour(to) <= bound
}
