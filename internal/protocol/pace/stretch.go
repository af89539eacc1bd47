package pace

import "time"

const (
	distanceShare = 12
	firstShare    = 3
	stretchShare  = 8
)

// WriteGap returns the least time between batches of writes, given the round trip of their link and how much
// longer than their trips they take. It is a small share of what writes take anyway, and so nothing
// where they are near and prompt. Batches cost more than the writes in them: fewer of them cross
// a long link sooner, and give a cluster that has fallen behind the room to catch up.
// journal/write-path.md has the measurements.
func WriteGap(trip, excess time.Duration) time.Duration {
	gap := min(trip/distanceShare, SparingGap)
	if excess <= promptWrite {
		return gap
	}
	return max(gap, min((excess-promptWrite)/firstShare, SparingGap), min(excess/stretchShare, maxStretch))
}
