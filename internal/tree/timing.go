package tree

import "time"

// Timing decides progress only. No promise rests on these values.
const (
	// DefaultRelease is the least time between a member's releases of entries, on
	// average. It is below a busy primary's time between batches, so those never
	// wait for it, even when a slow fsync bunches spareReleases of them together.
	DefaultRelease = 2 * time.Millisecond
	spareReleases  = 3

	parentPingEvery = 250 * time.Millisecond
	backupPingEvery = 2 * time.Second
	probeEvery      = 40 * time.Millisecond // While a follower is in doubt. Just under a tick.
	idleProbeEvery  = 200 * time.Millisecond
	// proofGap is the least time between the proofs sent to a child that has not asked.
	proofGap = 50 * time.Millisecond

	// staleAfter is how much older than usual a proof may get before a follower
	// looks into it: a few missed proofs.
	staleAfter = 250 * time.Millisecond
	maxUsual   = 700 * time.Millisecond
	// parentPatience is how long a stale follower waits for an answer to a ping.
	parentPatience = 200 * time.Millisecond
	// A parent that has had a proof newer by withheldBy, for withheldFor, is not forwarding.
	withheldBy  = 200 * time.Millisecond
	withheldFor = 100 * time.Millisecond
	// newerBy is the least difference between two proofs that is not rounding.
	newerBy = 50 * time.Millisecond
	// exploreAfter is how long a follower trusts a stale parent to repair its own feed.
	exploreAfter = 1200 * time.Millisecond
	// A better candidate must stay better for this long. One outside the region
	// must for longer, and for longer still at each lower rank, so that one
	// follower fetches the backlog for all.
	insideWait  = 300 * time.Millisecond
	outsideWait = time.Second
	outsideStep = 400 * time.Millisecond
	// reconnectWait is added after a long cut, when the head must first open its connections.
	reconnectWait = 2 * time.Second
	healWait      = 300 * time.Millisecond
	snapshotWait  = 30 * time.Second

	offerLife    = 300 * time.Millisecond
	attachWait   = 300 * time.Millisecond
	refusalLife  = 250 * time.Millisecond
	childLife    = 2 * time.Second
	returnEvery  = time.Second // How often a displaced follower probes better parents.
	returnAfter  = 5           // Good offers in a row before it moves back, at first.
	maxReturn    = 120
	fetchRetry   = 500 * time.Millisecond
	laggingAfter = time.Second
)

// Bounds on what a parent sends.
const (
	maxFeedBytes = 256 << 10
	// A link with liveBacklog queued takes no more from shards that are behind,
	// and one with twice that takes nothing. So a hot shard cannot starve the rest.
	liveBacklog = 1 << 20
	smallFeed   = 64 // Entries.
	// backlogGrace is what a node's copies still take, in even shares, once its disk is behind.
	backlogGrace = 16 << 20
	// liveGap is how far behind a child may be and still start on the live lane.
	liveGap = 256

	// Catch-up spends pumpCost each pumpEvery, about 130 MB/s for a node. A shard's
	// entries lie scattered in the log, so each costs entryCost beyond its bytes. That
	// keeps a step short. With the live rate, one pump costs at most maxPumpCost.
	pumpEvery   = 2 * time.Millisecond
	pumpCost    = 256 << 10
	maxPumpCost = 2 * pumpCost
	entryCost   = 512
	sliceBytes  = 32 << 10
	bulkBacklog = 1 << 20

	// Over long links a member starts with firstShare of its budget, and takes less
	// while its pings queue for more than maxQueueing.
	firstShare      = 1.0 / 32
	shareGrowth     = 1.3
	minShare        = 1.0 / 256
	maxQueueing     = 50 * time.Millisecond
	uplinkPingEvery = 50 * time.Millisecond
)
