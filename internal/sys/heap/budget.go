package heap

import "time"

const (
	// programBytes is about how much of the executable is resident.
	programBytes = 32 << 20
	// The heap passes its limit by up to one part in overshootShare while the collector runs.
	overshootShare = 12
	// leastGarbage is the room that the collector gets however full the heap is.
	leastGarbage = 8 << 20
	// leastBurst is more than a few large writes and their flush add to the live heap of a small node.
	leastBurst = 24 << 20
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
	wasHigh            bool  // The last sample was that of a burst. It takes two in a row to be short.
}

// judge returns the limit until the next collection, and whether the process is short.
func (b *budget) judge(u usage, now time.Time) (limit int64, short bool) {
	if now.Sub(b.periodBegan) >= lastingPeriod {
		b.periodBegan, b.least, b.leastBefore = now, u.live, b.least
	}
	b.least = min(b.least, u.live)
	lasting := min(b.least, b.leastBefore)

	limit = max(b.roomBeside(max(programBytes+b.unmanaged, u.unmanaged)), withGarbage(lasting))
	// Refusing writes frees nothing that lasts, so a heap that is full of that still has room for some.
	high := u.live > max(limit/4*3, (lasting+limit)/2, lasting+leastBurst)
	short, b.wasHigh = high && b.wasHigh, high
	if u.unmanaged > 0 { // A burst's garbage may borrow what the caches have yet to fill.
		limit = max(limit, min(withGarbage(u.live), b.roomBeside(u.unmanaged)))
	}
	return limit, short
}

// roomBeside returns the limit under which the heap fits beside so much other memory.
func (b *budget) roomBeside(unmanaged int64) int64 {
	room := b.bytes - unmanaged
	return room - room/overshootShare
}

// withGarbage returns the least limit that keeps the collector from running without pause.
func withGarbage(live int64) int64 { return live + live/5 + leastGarbage }
