package writes

import (
	"iter"

	"github.com/cascade-kv/cascade/internal/shard"
)

// unappliedIDs finds a request among the entries that are not yet applied. Every write passes through it, so it is
// a hash table whose chains run backward through the log: an applied entry ends a chain, and needs no removal.
type unappliedIDs struct {
	slots []idSlot // By position and by hash. There are more than the unapplied entries, and a power of two.
	last  shard.Position
}

type idSlot struct {
	id       shard.RequestID
	position shard.Position // Of that request.
	earlier  shard.Position // Of the one before it with the same hash.
	newest   shard.Position // Of the requests whose hash leads to this slot.
}

const fewestIDSlots = 4

func (u *unappliedIDs) slot(n uint64) *idSlot { return &u.slots[n&uint64(len(u.slots)-1)] }

// add takes the id of the entry at a position, which is later than all before.
func (u *unappliedIDs) add(id shard.RequestID, position, applied shard.Position) {
	const mostSpare = 4096
	if span := int(position - applied); span > len(u.slots) || len(u.slots) > mostSpare*span {
		u.resize(span, applied)
	}
	head, own := u.slot(uint64(hashOf(id))), u.slot(uint64(position))
	own.id, own.position, own.earlier = id, position, head.newest
	head.newest, u.last = position, position
}

func (u *unappliedIDs) resize(span int, applied shard.Position) {
	size := fewestIDSlots
	for size < 2*span {
		size *= 2
	}
	old := *u
	*u = unappliedIDs{slots: make([]idSlot, size)}
	for id, position := range old.all(applied) {
		u.add(id, position, applied)
	}
}

// find returns the position of a request's latest entry after applied, or zero.
func (u *unappliedIDs) find(id shard.RequestID, applied shard.Position) shard.Position {
	if u.last <= applied {
		return 0
	}
	for position := u.slot(uint64(hashOf(id))).newest; position > applied; {
		own := u.slot(uint64(position))
		if own.id == id {
			return position
		}
		position = own.earlier
	}
	return 0
}

// all yields the requests after applied, in order.
func (u *unappliedIDs) all(applied shard.Position) iter.Seq2[shard.RequestID, shard.Position] {
	return func(yield func(shard.RequestID, shard.Position) bool) {
		for position := applied + 1; position <= u.last; position++ {
			if own := u.slot(uint64(position)); own.position == position && !yield(own.id, position) {
				return
			}
		}
	}
}
