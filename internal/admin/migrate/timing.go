package migrate

import "time"

const (
	dialTimeout = 10 * time.Second
	// silenceLimit is how long a source may send nothing, or take no connection. Its own limit for a replica is the same.
	silenceLimit = time.Minute
	redialPause  = 200 * time.Millisecond
	// lookEvery is how often the source is asked for its offset, and told the import's.
	lookEvery   = 100 * time.Millisecond
	reportEvery = time.Second
	// expirySlack is how far two readings of one expiry may differ, and how far this machine's clock may be behind the cluster's.
	expirySlack = 2 * time.Second

	witnessLimit    = 10 * time.Second // For the evidence that a source is still the primary. A replica acknowledges every second.
	sentinelTimeout = 3 * time.Second
)
