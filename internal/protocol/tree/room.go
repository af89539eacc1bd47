package tree

import (
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file pauses the feed of a follower whose disk is behind or out of room.

// standstill is where a copy that lacks room has stood, and since when.
type standstill struct {
	position shard.Position
	since    shard.Instant
}

// spent reports that the disk is exhausted, or will be once the node has written out what it has taken.
// The log's end says so at once, whereas a measurement may come late.
func (b *Branch) spent() bool {
	disk := &b.host.Disk
	return disk.Space == wire.Exhausted || disk.LogLimit != 0 && uint64(b.host.Log.End()) > disk.LogLimit
}

// hasRoom reports that the copy may take this many more bytes. While the disk is behind or
// out of room, each copy has a small grace, so a hot shard stops and its neighbours do not.
func (b *Branch) hasRoom(bytes int) bool {
	if !b.host.State.Backlogged() && !b.spent() {
		b.overdrawn, b.node.roomAt = 0, b.host.Now
		return true
	}
	if b.drewAt < b.node.roomAt { // The disk has caught up since, though this copy was sent nothing then.
		b.overdrawn = 0
	}
	b.drewAt = b.host.Now
	b.overdrawn += bytes
	return !b.pastGrace()
}

// makesRoom reports that the disk lacks only space, and that these entries only delete.
func (b *Branch) makesRoom(entries []shard.Entry) bool {
	if !b.spent() || b.host.State.Backlogged() {
		return false
	}
	for _, e := range entries {
		for effect := range e.Effects() {
			if effect.Kind == shard.Put || effect.Kind == shard.SetExpiry {
				return false
			}
		}
	}
	return true
}

// pastGrace leaves most of a spent disk's last room for giving back the space of deleted rows.
func (b *Branch) pastGrace() bool {
	grace := int64(backlogGrace)
	if disk := b.host.Disk; b.spent() && disk.Bytes != 0 {
		grace = min(grace, disk.Spare)
	}
	return b.overdrawn > int(grace)/b.node.copies
}

// OutOfRoom reports that the copy has paused its feed for lack of space. That may last, so it
// takes no children and gives no snapshot: whoever built on it would be left behind with it.
func (b *Branch) OutOfRoom() bool {
	return b.host.Disk.Space == wire.Exhausted && b.parent == nil && !b.copy.IsMember() && b.pastGrace()
}

// skipAhead asks for a snapshot once the copy has stood still for a while. The deletes that would
// free its disk come after the puts that it has no room for, and a snapshot has only their sum.
// The copy is frozen meanwhile, so it waits for a source that is fresh and ahead of it.
func (b *Branch) skipAhead() {
	at, now := b.copy.Committed().Position, b.host.Now
	if b.standstill.since == 0 || b.standstill.position != at {
		b.standstill = standstill{at, now}
	}
	if at == 0 || now.Sub(b.standstill.since) < skipAfter {
		return
	}
	for _, cand := range b.candidates {
		if offer := cand.offer; b.offered(cand) && offer.Willing && offer.Committed > at && now.Sub(offer.Proven) < skipAfter {
			b.standstill, b.rebuild.atLeast = standstill{}, at+1
			b.fetch(cand.peer.ID, replica.NoRoomForLog)
			return
		}
		b.probe(cand, skipAfter)
	}
}
