package tree

import (
	"github.com/cascade-kv/cascade/internal/peer"
	"github.com/cascade-kv/cascade/internal/wire"
)

// LeafOf returns the parent of a follower that is fed live and feeds nobody, or nil.
func (b *Branch) LeafOf() *peer.Peer {
	if b.parent == nil || len(b.children) > 0 || b.pace != wire.Streaming || b.doubt.since != 0 {
		return nil
	}
	return b.parent.peer
}
