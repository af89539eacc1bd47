package placement

import "time"

// For advance.go.
const (
	// absentAfter is the silence after which nothing waits for a node.
	absentAfter = 5 * time.Second
)

// For witnesses.go.
const (
	// ExcuseAfter is the silence after which a node stops being a witness. It outlasts a reboot, so that a rolling
	// restart stores no further configs. No promise depends on its length.
	ExcuseAfter = time.Minute
)

// For layout.go.
const (
	// unknownDistance stands in for a pair of regions that Distances does not list.
	unknownDistance = 50 * time.Millisecond
)

// For regions.go.
const (
	// MaxRoundTrip bounds the times in a table.
	MaxRoundTrip = 10 * time.Second
)
