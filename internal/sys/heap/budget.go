package heap

import "time"

const (
	// programBytes is about how much of the executable is resident.
	programBytes = 32 << 20
	// The heap passes its limit by up to one part in overshootShare while the collector runs.
	overshootShare = 12
	// leastGarbage is the room that the collector gets however full the heap is.
	leastGarbage = 8 << 20
	// What every collection has found in use for one or two of these periods is lasting, and no burst.
	lastingPeriod = 3 * time.Second
)

// usage is what a process has just after a collection.
type usage struct {
	// live is what Go could not free. That includes all that was allocated while it marked, so one sample says little.
	live int64
	// unmanaged is what is resident outside Go's heap, the executable included. Where that cannot be measured it is below zero.
	unmanaged int64
}

// budget decides the collector's limit.
type budget struct {
	bytes, unmanaged int64 // See Limit.

	periodBegan        time.Time
	least, leastBefore int64 // Of the live heap, in this period and in the one before.
}

// judge returns the limit until the next collection, and whether the process is short.
func (b *budget) judge(u usage, now time.Time) (limit int64, short bool) {
	if now.Sub(b.periodBegan) >= lastingPeriod {
		b.periodBegan, b.least, b.leastBefore = now, u.live, b.least
	}
	b.least = min(b.least, u.live)
	lasting := min(b.least, b.leastBefore)

	room := b.bytes - max(programBytes+b.unmanaged, u.unmanaged)
	limit = max(room-room/overshootShare, lasting+lasting/5+leastGarbage)
	// Refusing writes frees nothing that lasts, so a heap that is full of that still has room for some.
	return limit, u.live > max(limit/4*3, (lasting+limit)/2)
}
