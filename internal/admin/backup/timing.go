package backup

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
)

// The times of an archiver. It is behind by at most feed.MarkAge, pollEvery, segmentEvery and one upload.
const (
	pollEvery    = time.Second
	segmentEvery = 3 * time.Second
	// maxLag is how far behind an archiver that calls itself ready may be.
	maxLag = 10 * time.Second
	// maxUpkeepPause bounds how long an archiver can miss the loss of a file.
	maxUpkeepPause = time.Hour

	// longestTrip is how far the archiver's time of day may be behind the cluster's.
	longestTrip = 250 * time.Millisecond
	// tolerableSkew is how far an entry's date may be ahead of the archiver's time of day.
	tolerableSkew = time.Second

	complainEvery = 10 * time.Second

	// defaultRetention is how far back an archive reaches.
	defaultRetention = 7 * 24 * time.Hour
	// MinRetention keeps an archiver from taking bases all the time.
	MinRetention = 5 * time.Second
	// baseEvery is the usual age at which a shard gets a new base, unless the retention is shorter.
	baseEvery = 24 * time.Hour
)

// For cluster.go.
const (
	reportEvery = time.Second
	// checkpointEvery spaces the records from which a command resumes.
	checkpointEvery = time.Second
)

// For homes.go.
const (
	// silencePatience tells a node that is down from one that is busy.
	silencePatience = 5 * time.Second
)

// For import.go.
const (
	// expiryHorizon is how far ahead an import remembers expiries. Two lines of one key are read within less.
	expiryHorizon = 24 * time.Hour
	// drainTime is when the last attempt that a load has sent is past its deadline (W4).
	drainTime = attemptLife + attemptLife/freshness.DriftDivisor
)

// For load.go.
const (
	retryPause = 50 * time.Millisecond
	// attemptLife is the deadline of one attempt at a batch. Every import waits that long
	// before it writes, in case one was killed just before.
	attemptLife = 3 * time.Second
	// attemptPatience is how long its answer is awaited, which shows that it has left a slow link. A second attempt must fit a batch's minute.
	attemptPatience = 30 * time.Second
	// stopGrace lets an interrupted load finish its round, so that it leaves no
	// write on its way that could land after a later one.
	stopGrace = 5 * time.Second
)

// For read.go.
const (
	// shunFor is how long a donor that has failed is asked last. An archiver outlives a failure of every follower.
	shunFor   = 10 * time.Minute
	passPause = 20 * time.Millisecond // Times the number of the pass.
)
