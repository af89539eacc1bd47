package migrate

import "time"

const (
	dialTimeout = 10 * time.Second
	// silenceLimit is how long a source may send nothing, or take no connection. Its own limit for a replica is the same.
	silenceLimit = time.Minute
	redialPause  = 200 * time.Millisecond
	// lookEvery is how often the source is asked for its offset, and hears from the import.
	lookEvery   = 100 * time.Millisecond
	reportEvery = time.Second
	// expirySlack is how far two readings of one expiry may differ, and two readings of the cluster's clock.
	expirySlack = 2 * time.Second
	// ignoredSkew is how far a source's clock may be from the cluster's for its deadlines to be copied exactly.
	ignoredSkew = 100 * time.Millisecond

	witnessLimit    = 10 * time.Second // For the evidence that a source is still the primary. A replica acknowledges every second.
	sentinelTimeout = 3 * time.Second
	// leastWatch is how long the last check looks for writers, however little it has to compare.
	leastWatch = 2 * time.Second
)
