package slots

import "time"

// For probes.go.
const (
	// probeTimeout is how long a silent node keeps its shards.
	probeTimeout = time.Second
	probeEvery   = probeTimeout / 4
	// verdictLife outlasts the next probe, so that steady requests never wait for one.
	verdictLife = 2 * probeTimeout
)

// For slots.go.
const (
	// referEvery is the least time between two referrals of one slot.
	referEvery = time.Second
)
