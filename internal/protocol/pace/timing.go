package pace

import "time"

// For refusals.go.
const (
	// A ration begins once a primary has refused manyShards since it last served a write, at least rationAfter ago.
	manyShards  = 32
	rationAfter = time.Second
	// On each beat, it lets beatTries stuck shards try, and as many others.
	rationBeat = 200 * time.Millisecond
	beatTries  = 8
	// A shard is stuck if it is refused, unless its config is younger than settleFor.
	settleFor = 10 * time.Second
	// While some shards are served and others refused, each beat has easeTries more than the last, for up to easeFor.
	easeTries = 2
	easeFor   = 5 * time.Second
	// A ration ends once no write has asked for rationLife.
	rationLife = 3 * time.Second
)

// For stretch.go.
const (
	// SparingGap between batches saves most of their cost. With more, a long link would send each copy of a frame in its own packet.
	SparingGap = 3 * time.Millisecond
	// Writes that take up to promptWrite longer than their round trips are not late. Beyond that
	// the gap grows quickly up to SparingGap, and then slowly.
	promptWrite = 3 * time.Millisecond
	maxStretch  = 24 * time.Millisecond
)

// For trip.go.
const (
	// A busy connection sends a frame of reads every tripsPerGap round trips, within these bounds.
	leastFrameGap = 900 * time.Microsecond
	mostFrameGap  = 3 * time.Millisecond
	tripsPerGap   = 4
)
