package wal

import "time"

// For forget.go.
const (
	// Seal writes fillerBytes in each forgetPoll, so that no sync waits behind much of it.
	fillerBytes = 64 << 10
	forgetPoll  = 5 * time.Millisecond
)

// For prepare.go.
const (
	// preparePatience is how long Prepare waits for the device, unless that is late for another already.
	preparePatience = 50 * time.Millisecond
	// At most maxLate reads go on beside the steps, and each is kept for lateKeptFor once it is done.
	maxLate     = 32
	lateKeptFor = time.Second
)

// For trim.go.
const (
	// trimRetry is how often a log that is over its budget and cannot trim looks
	// again.
	trimRetry = 500 * time.Millisecond
)

// For wal.go.
const (
	lazyDelay = time.Second // About how long a record waits if nobody asks for a sync (T6).
)
