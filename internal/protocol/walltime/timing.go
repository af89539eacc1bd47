package walltime

import "time"

// For survey.go.
const (
	// AskEvery is the least time between a node's requests for more votes.
	AskEvery = sampleLife / 5
	// renewAfter leaves time for two of those before a vote runs out.
	renewAfter = sampleLife - 2*AskEvery
)

// For walltime.go.
const (
	// Tolerance is how far two clocks may differ and still agree.
	Tolerance = 500 * time.Millisecond
	// sampleLife is how long a host's last answer votes.
	sampleLife = 5 * time.Second
)
