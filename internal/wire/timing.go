package wire

import "time"

// For pulse.go.
const (
	// EventLife is how long an event is shown.
	EventLife = time.Hour
)

// For status.go.
const (
	// See NodeStatus.Slow.
	LongWait      = 2 * time.Second
	LongWaitShown = 10 * time.Second
)
