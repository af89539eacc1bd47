package node

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
)

// For badsector.go.
const (
	// replacedWithin is how long a node with a bad sector waits for its shards to go on without it.
	replacedWithin = 15 * time.Second
)

// For clients.go.
const (
	// clientStall is how long a client may leave more than clientBacklog unread.
	clientStall = 10 * time.Second
)

// For configs.go.
const (
	// callGap is the least time between two calls that overlap.
	callGap = 20 * time.Millisecond
)

// For events.go.
const (
	// gatherFor is how long events are gathered before they are logged. Shards
	// change together, and one line should say so.
	gatherFor = 100 * time.Millisecond
)

// For expunge.go.
const (
	// DefaultKeepLog is that of Options.KeepLog.
	DefaultKeepLog = 15 * time.Minute
	// DefaultEraseWithin is that of Options.EraseWithin.
	DefaultEraseWithin = 7 * 24 * time.Hour
	// MinEraseWithin is the shortest that can be kept. A write's reply may hold deleted data, and stays for three
	// and a half minutes to answer a repeat. A purge may then take two thirds of the setting to come and to finish.
	MinEraseWithin = 11 * time.Minute
	// maxPurgePoll bounds the wait for a purge that is due, or that has failed.
	maxPurgePoll = time.Minute
)

// For fetching.go.
const (
	// A snapshot that did not fit rests, unless more room appears. Something else may have filled the disk
	// for a moment, so the first rest is short, and each is restGrowth times the last.
	firstNoRoomRest = 2 * time.Second
	maxNoRoomRest   = 10 * time.Minute
	restGrowth      = 4
)

// For homes.go.
const (
	adoptHomesTimeout = 5 * time.Second
	// checkHomesTimeout bounds the search for a primary, and then the wait for its layout, before this node refuses to vouch for its own.
	checkHomesTimeout = 2 * time.Second
	// nextPrimaryAfter is the pace at which that search tries further shards.
	nextPrimaryAfter = 20 * time.Millisecond
)

// For interests.go.
const (
	// interestLife is how long a listener's channels outlast its last request, at least.
	interestLife = 5 * time.Second
)

// For jobs.go.
const (
	// Jobs that are in no hurry rest after jobStint of work, for at most longestJobRest.
	jobStint       = time.Millisecond
	longestJobRest = 50 * time.Millisecond
)

// For join.go.
const (
	minRetry = 25 * time.Millisecond
	maxRetry = time.Second
	// promptStore is how long a folder stays untouched, in case the control store is not its own.
	promptStore = 100 * time.Millisecond
	// complainEvery is how often a node that waits for the control store says so.
	complainEvery = 5 * time.Second
)

// For layouts.go.
const (
	// Every node of two groups takes each step of a move: it saves the layout, gives or
	// installs a snapshot, or frees a copy. Each first waits a random time up to these, so
	// that nodes which share a disk or processors do not stall them together.
	stepSpread  = 200 * time.Millisecond
	eraseSpread = 500 * time.Millisecond
)

// For level.go.
const (
	// holdoutsTimeout leaves a silent control member the time to be found so.
	holdoutsTimeout = 3 * time.Second
)

// For makeroom.go.
const (
	// A copy is first measured once it has lacked room for firstMeasureAfter, by when a patch has been tried.
	firstMeasureAfter = firstNoRoomRest
	// Each measure is a download, so the next waits measureRestFactor times as long as it took, and at least leastMeasureRest.
	measureRestFactor = 100
	leastMeasureRest  = 30 * time.Second
)

// For node.go.
const (
	// repairHolds is how long a node must serve before new damage counts as no failure of the last repair.
	repairHolds = 10 * time.Minute
	// drainLimit is how long a stopping node waits for others to take its roles.
	drainLimit = 2 * time.Second
	// drainLinger gives the last answers time to leave, and children time to move.
	drainLinger = 100 * time.Millisecond
	drainPoll   = 10 * time.Millisecond
)

// For observers.go.
const (
	// maxObserverRest keeps a look that a pause made long from making the node seem silent afterwards.
	maxObserverRest = 100 * time.Millisecond
)

// For overwritten.go.
const (
	// keepRetry is the pause after a copy could not be saved.
	keepRetry = 5 * time.Second
	// keepHold stops the trimming of a log that is being saved. The copy's end lifts it sooner.
	keepHold = 10 * time.Minute
)

// For polling.go.
const (
	// slowRead is an answer that only an overloaded store gives.
	slowRead = time.Second
	maxRest  = 30 * time.Second
)

// For reads.go.
const (
	// A read waits up to maxReadWait on a copy that is being fed. One that has had
	// no proof for unfedAfter will hardly recover in time, so it refuses sooner.
	maxReadWait   = 800 * time.Millisecond
	unfedReadWait = 50 * time.Millisecond
	unfedAfter    = 1500 * time.Millisecond
	// maxQueryWait is how long a long query waits for its place. A gateway's client has nearly given up by then.
	maxQueryWait = 4 * time.Second
)

// For seekstore.go.
const (
	// seekEvery is how often a member of a sync set asks, while it cannot reach the control store.
	seekEvery = 3 * time.Second
)

// For shrink.go.
const (
	// maxShrinkRest bounds how long a small copy takes to learn of deletes.
	maxShrinkRest = 4 * time.Second
)

// For sightings.go.
const (
	// sightingWait is how long a read waits for a sighting before it also asks for a new proof,
	// which needs none.
	sightingWait = 25 * time.Millisecond
	// sightingLook is how long a ping may take before the reads that wait ask again.
	sightingLook = sightingWait / 4
)

// For snapshots.go.
const (
	// A busy donor is asked again busyRetries times, after a random wait up to busyWait.
	busyRetries = 20
	busyWait    = 200 * time.Millisecond
)

// For space.go.
const (
	// stalledAfter is how long a disk may be backlogged, or busy with one sync, before that is reported.
	// A burst of writes does it for a moment.
	stalledAfter = 3 * time.Second
	// reclaimEvery is how often a full disk gets back the space of what was deleted.
	reclaimEvery = time.Second
)

// For standing.go.
const (
	// vetEvery is how often a node asks a store that it cannot use.
	vetEvery = 500 * time.Millisecond
	// enrolledPoll is how often a node that waits to be placed looks for a rebuild of the store.
	enrolledPoll = 4 * time.Second
	// catchUpPoll is how often a node with a new or repaired folder looks whether
	// it has caught up, and savePoll how often any other looks for something to save.
	catchUpPoll = 100 * time.Millisecond
	savePoll    = 2 * time.Second
)

// For steptimer.go.
const (
	// longSleep is a wait that only a tick ends. Batches and releases wait less.
	longSleep = 10 * time.Millisecond
	// lateWake shows a node that is short of processor time.
	lateWake = 2 * time.Millisecond
)

// For timeofday.go.
const (
	// firstVoteWait is how long after its start a node waits for other hosts' clocks.
	firstVoteWait = 2 * walltime.AskEvery
)

// For unfed.go.
const (
	// recoverFor bounds how long a node that has started puts its peers before its clients.
	recoverFor = 30 * time.Second
	// A node whose step is longPause late was stopped or swamped. For resumeFor, its peers come first.
	// The clients that dialled it meanwhile have mostly found other ways, and then hang up.
	longPause = time.Second
	resumeFor = 2 * time.Second
)

// For vouch.go.
const (
	// heldLife is how long a node reports a swap that it held back. The core repeats it sooner.
	heldLife = 2 * time.Second
	// slowSwap is the time from which a swap is a large part of a failover, and is logged.
	slowSwap = 100 * time.Millisecond
)

// For pipelines.go.
const (
	// deadlineReadMemory is how long after a read of a key with a deadline more of them are expected.
	deadlineReadMemory = time.Second
)

// For seats.go.
const (
	// seatsDelay lets one write take all the configs of a failover, and keeps it out of their way.
	// It grows with the copies, as the cost of that write does.
	seatsDelay     = 50 * time.Millisecond
	seatsDelayEach = 100 * time.Microsecond
)
