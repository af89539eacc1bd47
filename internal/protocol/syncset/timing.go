package syncset

import "time"

// Timing decides progress only. No promise rests on these values.
const (
	// Tick is how often Set.Tick must be called.
	Tick = 50 * time.Millisecond
	// RoundEvery is the time between a primary's regular rounds (F1).
	RoundEvery = 100 * time.Millisecond
	pingEvery  = 100 * time.Millisecond
	// A node that leads more than roundShards spreads that time, or its answers would pile up unread.
	// Where shared rounds fill the gaps, it does so sooner.
	roundShards        = 4096
	sharingRoundShards = 256
	maxRoundSpread     = 4

	// The primary gives up first, so that a bad link costs a secondary and not a takeover.
	primaryPatience   = 500 * time.Millisecond
	secondaryPatience = 600 * time.Millisecond
	// Across regions, slack takes the place of up to so much of each. A false takeover costs more than a false eviction.
	primaryOverlap   = 350 * time.Millisecond
	secondaryOverlap = 250 * time.Millisecond
	// shardPatience covers a node that answers pings but is silent on one shard.
	shardPatience = 2500 * time.Millisecond
	// witnessPatience is how long a secondary waits for the other one's opinion.
	witnessPatience = 250 * time.Millisecond
	// overruleAfter is when a secondary stops believing that the primary will drop it.
	overruleAfter = 3 * time.Second
	// With no witness, a secondary gives a primary whose connection closed time to
	// answer on a new one. If it may be deaf or unheard, it gives the primary time to drop it.
	redialWait  = 200 * time.Millisecond
	redialTrips = 4
	deafWait    = 1500 * time.Millisecond
	// yieldFor is how long a deposed primary leaves an unheard successor to recruit.
	yieldFor = 2 * time.Second
	// deference is the head start of the better successor.
	deference = 250 * time.Millisecond
	// A swap and its intent take about nearSwap, and swapTrips of a sync set's longest round trip.
	nearSwap  = 25 * time.Millisecond
	swapTrips = 3

	resendEvery = 250 * time.Millisecond // For swaps, reads of the config and inquiries.
	// swapLife is how long a secondary looks for the outcome of a swap that it gave up.
	swapLife = time.Minute

	// choiceWait is how long a primary waits to hear from a better recruit.
	choiceWait   = 300 * time.Millisecond
	joinPatience = time.Second
	handoverWait = time.Second
	// copyPatience is how long a joiner that is far behind is fed before another is too.
	copyPatience = 10 * time.Second

	// turnLength is how long a primary may go without progress before it offers the shard (S16).
	// It doubles with each term in a row that has committed nothing.
	turnLength   = 2500 * time.Millisecond
	maxDoublings = 3

	// A member is slow if its delay is above slowFloor plus slowFactor times the
	// others' for slowAfter.
	slowFloor  = 20 * time.Millisecond
	slowFactor = 4
	slowAfter  = 1200 * time.Millisecond
	// The count starts again once it keeps up with a delay under quickBelow, or has kept up for maxExcused in all.
	quickBelow = 3 * slowFloor
	maxExcused = 2 * slowAfter
	// A pause after a write counts for as long as that write waited, up to maxCountedPause.
	maxCountedPause = 250 * time.Millisecond
	// slowPairFloor takes slowFloor's place when only one other member is quick.
	slowPairFloor = 100 * time.Millisecond
	// starvedFactor stretches that on busy machines, where a recruit would be no better.
	starvedFactor = 8
	// So is one whose state has been far behind for behindAfter, if no other member's has within behindMemory.
	behindAfter  = 3 * time.Second
	behindMemory = 30 * time.Second
	// A replacement that is slow from its start gets twice as long as the last, up to
	// maxSlowAfter. One that has kept up for provenAfter shows that replacing works.
	maxSlowAfter = 20 * time.Second
	provenAfter  = 500 * time.Millisecond

	// A node sits out a cooldown that doubles each time, up to maxCooldown.
	silentCooldown = time.Second
	slowCooldown   = 5 * time.Second
	maxCooldown    = time.Minute

	// blockedAfter is how long nothing may commit before new writes are refused.
	// A disk that syncs nothing for that long hangs.
	blockedAfter = 2 * time.Second
	// answerWithin is when a write that has not committed is answered Unknown.
	answerWithin = 3 * time.Second

	// recoveryGrace is how long a restarted member waits for the others (S9).
	recoveryGrace = 2 * time.Second
)

// Bounds on a primary's queues and batches.
const (
	maxShardWrites  = 16384
	maxShardBytes   = 16 << 20
	maxNodeBytes    = 64 << 20
	maxAppendBytes  = 512 << 10
	maxBacklogBytes = 8 << 20
	// In one tick, each shard may expire maxExpiredKeys, and all of a node's shards
	// together maxSpareExpiries more.
	maxExpiredKeys   = 100
	maxSpareExpiries = 7000
	// joinGap is how many old entries a recruit may lack while the shard can commit without it.
	joinGap = 16
)
