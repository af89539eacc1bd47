package core

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

// For clockcheck.go.
const (
	// checkPatience is how long a check waits for a host that has timed this node all along.
	checkPatience = 100 * time.Millisecond
)

// For earlyrounds.go.
const (
	// sharedRoundPatience is how old a camp's proof may be for early rounds to be shared.
	sharedRoundPatience = 500 * time.Millisecond
)

// For inspect.go.
const (
	// arrivedAge is the oldest proof with which a moving copy counts as built. Were it to
	// lag when the move switches, its new primary would slow every shard's writes for it.
	arrivedAge = time.Second
)

// For lookout.go.
const (
	// A node asks its neighbour: the next one of its region that is on another host and answers.
	// So each is asked by about one. A host can speak only for proofs from after its first answer,
	// so the node keeps in touch with a few, and closely for keepNeighbours after such a read.
	maxNeighbours      = 4 // So that one is no member.
	idleNeighbourEvery = shard.MaxAge * 4 / 5
	neighbourEvery     = time.Second
	keepNeighbours     = time.Minute
	// After lookoutPatience more than the usual trip, it also asks some of the other hosts that it knows.
	lookoutPatience = 5 * time.Millisecond
	maxLookouts     = 8
)

// For reread.go.
const (
	// unprovenAfter is how long a copy goes without a proof before it asks the
	// control store whether it has missed a config.
	unprovenAfter = 2 * time.Second
	minReread     = time.Second
	maxReread     = 4 * time.Second
	// firstConfigEvery is how often a shard's first primary looks for its config.
	firstConfigEvery = 100 * time.Millisecond
)

// For rest.go.
const (
	// maxSentryLead is how much older than their sentry's own the shared proofs may get before they count as ended.
	maxSentryLead = time.Second
)

// For steady.go.
const (
	// maxTickGap holds even for a copy whose turn moves, because others come to rest.
	maxTickGap = steadyTicks * syncset.Tick
)

// For step.go.
const (
	// EarlyTick lets a step that happens anyway run the timers, and save a wake-up.
	EarlyTick = syncset.Tick / 5
	// longTick is worth a step of its own.
	longTick = 150 * time.Microsecond
	// pausedAfter is the lateness of a tick that shows that the node itself was away.
	pausedAfter = 150 * time.Millisecond
	// maxRespite keeps a pause in the middle of a tick from putting the next one off.
	maxRespite = 4 * syncset.Tick
)

// For wake.go.
const (
	// A sentry's trouble wakes mostWakes copies in a tick, or leastWakes after a crowdedTick. Each repeats its
	// questions until it is done, so many thousands at once would keep each other from finishing.
	mostWakes   = 256
	leastWakes  = 16
	crowdedTick = syncset.Tick / 10
)

// For release.go.
const (
	// askEvery is how often a surplus copy asks one of its shard's holders for a proof.
	askEvery = 200 * time.Millisecond
)
