package tree

import (
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/wire"
)

// LeafOf returns the parent of a follower that is fed live and feeds nobody, or nil.
func (b *Branch) LeafOf() *peer.Peer {
	if b.parent == nil || len(b.children)+len(b.watchers) > 0 || b.standby.pulled || b.pace != wire.Streaming || b.route.doubt.since != 0 {
		return nil
	}
	return b.parent.peer
}
