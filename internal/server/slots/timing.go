package slots

import "time"

// For departure.go.
const (
	// departureLife covers a node's wait for its clients to leave, and its last writes.
	departureLife = 5 * time.Second
)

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

// For succession.go.
const (
	// MapLife is how long a client is taken to keep an old map that it does not use.
	MapLife = time.Minute
	// newsTime is how much later than its neighbours a node may get a layout.
	newsTime = 300 * time.Millisecond
)
