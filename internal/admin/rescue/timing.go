package rescue

import "time"

// For rebuild.go.
const (
	// strayTime is how long nodes get to notice a store that has just started.
	strayTime = 2 * time.Second
	// sealTime is how long they get to hear of a rebuild.
	sealTime    = 6 * time.Second
	rebuildPoll = 500 * time.Millisecond
)

// For rescue.go.
const (
	// settleTime lets a failover or a restart that is under way finish by itself,
	// which loses nothing.
	settleTime   = 5 * time.Second
	writablePoll = 250 * time.Millisecond
	storePause   = 250 * time.Millisecond
)
