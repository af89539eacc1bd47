package core

import (
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// busyFeedFrames in a tick make a feed worth sleeping through.
const busyFeedFrames = 5

// feeder tracks whether the node is a leaf under one busy parent.
type feeder struct {
	parent *peer.Peer // Of every copy, if the node is a leaf.
	frames int        // From it, since the last tick.
	busy   bool
}

// Feeder returns the parent whose frames matter only to this node's readers, and so
// may wait for a read or the next tick. It is empty if there is none.
func (c *Core) Feeder() shard.NodeID {
	if f := &c.feeder; f.parent != nil && f.busy {
		return f.parent.ID
	}
	return ""
}

// note sees every message, since one can end the node's rest before the next tick.
func (f *feeder) note(m wire.Message) {
	switch m.(type) {
	case *wire.Attach, *wire.Standby, *wire.Append:
		f.parent = nil
	}
}

func (f *feeder) tick(units []*unit) {
	*f = feeder{busy: f.frames >= busyFeedFrames}
	for i, u := range units {
		parent := u.branch.LeafOf()
		if parent == nil || i > 0 && parent != f.parent || u.set.Joining() {
			f.parent = nil
			return
		}
		f.parent = parent
	}
}
