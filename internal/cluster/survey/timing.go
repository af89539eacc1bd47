package survey

import "time"

// For level.go.
const (
	// holdoutsTime is how much longer a node may take to say what holds the level back, since it asks the control store.
	holdoutsTime = 3 * time.Second
)

// For scout.go.
const (
	// A scout asks every node once in a sweep, which takes minSweep or longer. It
	// asks those that the planner waits for every closeLook, or less often if
	// they are many.
	minSweep  = 3 * time.Second
	sweepPace = 10 * time.Millisecond // For each node.
	closeLook = 200 * time.Millisecond
	closePace = time.Millisecond

	// loadMemory is the time over which a shard's load is averaged.
	loadMemory = 10 * time.Minute
	// copyPace stretches a sweep for each copy of a node, since its answer takes a look at all of them.
	copyPace = time.Millisecond
	// minRatePeriod is the shortest time over which totals are turned into rates.
	minRatePeriod = time.Second
)

// For stale.go.
const (
	// staleAfter is well above the age of a healthy proof on the far side of the world.
	staleAfter = time.Second
)

// For store.go.
const (
	// soundingTime is a little more than a node gives a control member to show a sign of life.
	soundingTime = 2200 * time.Millisecond
)

// For survey.go.
const (
	// Timeout is how long one near node has to connect and answer.
	Timeout = 1200 * time.Millisecond
)

// For await.go.
const (
	// The pause between two surveys grows with the cluster.
	leastPause, pausePerNode = 250 * time.Millisecond, 3 * time.Millisecond
)
