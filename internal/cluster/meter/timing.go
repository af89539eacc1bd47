package meter

import "time"

// For meter.go.
const (
	// minPeriod lets viewers share a period, rather than cut each other's short.
	minPeriod = time.Second
	// WatchedFor is how long after the last viewer the node stops looking at keys.
	WatchedFor = 30 * time.Second
)

// For trail.go.
const (
	// markLife is how long after a write its lag still describes the present.
	markLife = 10 * time.Second
)

// For waits.go.
const (
	// Of the batches that are quicker than rareWait, one in batchSample is measured.
	rareWait    = 10 * time.Millisecond
	batchSample = 16
)
