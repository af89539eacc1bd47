package state

import "time"

// For deleted.go.
const (
	// A scan visits each row of the disk that a table has deleted, until a flush makes a range of them.
	// So one that passes flushAfterHidden starts a flush, though no more often than flushForScansEvery.
	flushAfterHidden   = 20_000
	flushForScansEvery = 5 * time.Second
)

// For disk.go.
const (
	compactionPoll = 20 * time.Millisecond
)

// For elementsweep.go.
const (
	// firstSweepDelay leaves the disk to the log's replay, a recovery and the first reads.
	firstSweepDelay = time.Minute
)

// For flusher.go.
const (
	// maxFlushDelay is the longest that a write stays only in memory and the log. A
	// longer wait absorbs more overwrites, and leaves more to replay after a crash.
	maxFlushDelay = time.Minute
)

// For gaps.go.
const (
	// bridgeRest keeps the files that bridge long gaps few beside the flushes'.
	bridgeRest = 5 * time.Second
)

// For nowait.go.
const (
	// A block that takes deviceRead to read was not in the page cache.
	deviceRead = 40 * time.Microsecond
	// coldFor is how long after that more such reads are expected.
	coldFor = 20 * time.Millisecond
)

// For pacing.go.
const (
	// A compaction works for a slice, and then rests restFactor times as long.
	compactionSlice = time.Millisecond
	restFactor      = 3
	maxRest         = 20 * time.Millisecond
)

// For reclaim.go.
const (
	// crampedRest is about how long after a compaction found no room the next one starts.
	crampedRest = 2 * time.Second
)

// For scrub.go.
const (
	// scrubDelay leaves the disk to the replay of the log, a recovery and its backlog first.
	scrubDelay = 20 * time.Second
)
