package transfer

import "time"

// For donor.go.
const (
	// holdTime is how long the log after a snapshot is kept once bytes stop
	// moving. In that time the receiver installs it and asks for the entries.
	holdTime = time.Minute
)

// For fetch.go.
const (
	firstBackoff = 50 * time.Millisecond
	// maxGoodbyeWait bounds the wait for the donor to free its place, without
	// which the same receiver's next request might find it busy.
	maxGoodbyeWait = time.Second
)

// For frame.go.
const (
	// maxSilence is how long either end waits for the other to move a byte.
	maxSilence = 10 * time.Second
)

// For past.go.
const (
	// pastHoldTime outlasts any one write. Nobody needs the past once it is sent, and many only ask where it starts.
	pastHoldTime = maxSilence * 3 / 2
	// pastPatience is how long a source has to say how far back its log reaches.
	pastPatience = 2 * time.Second
)

// For session.go.
const (
	// How long a snapshot waits for its receiver to come back.
	maxResumeWait = 30 * time.Second
	minResumeWait = 2 * time.Second // When another receiver wants its place.
)

// For slack.go.
const (
	probeEvery = 5 * time.Millisecond
	// A period of probes is calm if at most one of them took lateProbe longer than its sleep.
	periodProbes = 100
	lateProbe    = 2500 * time.Microsecond
)
