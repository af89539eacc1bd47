package pace

import "time"

const (
	distanceShare  = 16
	maxDistanceGap = 4 * time.Millisecond
	// Writes that take up to promptWrite longer than their round trips are not late.
	promptWrite = 3 * time.Millisecond
	// Beyond that the gap grows quickly up to firstStretch, which saves most of the batches, and then slowly.
	firstShare   = 3
	firstStretch = 3 * time.Millisecond
	stretchShare = 8
	maxStretch   = 24 * time.Millisecond
)

// WriteGap returns the least time between batches of writes, given their round trips and how much
// longer than those they take. It is a small share of what writes take anyway, and so nothing
// where they are near and prompt. Batches cost more than the writes in them: fewer of them cross
// a long link sooner, and give a cluster that has fallen behind the room to catch up.
// journal/write-path.md has the measurements.
func WriteGap(trips, excess time.Duration) time.Duration {
	gap := min(trips/distanceShare, maxDistanceGap)
	if excess <= promptWrite {
		return gap
	}
	return max(gap, min((excess-promptWrite)/firstShare, firstStretch), min(excess/stretchShare, maxStretch))
}
