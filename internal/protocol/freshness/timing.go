package freshness

import "time"

// For clock.go.
const (
	// sampleLife is how long a good sample may keep newer ones out.
	sampleLife = 10 * time.Second
	// OutrunBy is the lead that shows a stopped clock. It is ten times the most drift in a sampleLife.
	OutrunBy = 10 * sampleLife / DriftDivisor
)

// For date.go.
const (
	// exchangeGap thins a burst of pings, so that a History reaches back past shard.MaxAge.
	exchangeGap = 100 * time.Millisecond
)

// For lookout.go.
const (
	// maxOvershoot is how much stricter than asked an old answer may make reads.
	maxOvershoot = time.Second
)
