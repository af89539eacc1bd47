package credit

import "time"

const (
	// keptQueue is how long a window lets its writes wait for their step, before the spare credits add to that.
	keptQueue = 150 * time.Millisecond
	// urgentQueue takes its place while an outage's backlog lasts, on a link whose new writes have waited for creditWait.
	// That is longer than the time between two frames. With 600 ms, the new writes themselves came too late.
	urgentQueue = 3 * keptQueue
	creditWait  = 40 * time.Millisecond
	// A link is slow for slowFor after one of its writes has waited for slowQueue. The queue stands once
	// such writes have been confirmed for standsAfter, with no more than standingGap of quicker ones between them.
	slowQueue   = keptQueue / 2
	slowFor     = time.Second
	standingGap = 200 * time.Millisecond
	standsAfter = 500 * time.Millisecond
	// A primary that has confirmed nothing for stalledAfter, beyond its usual commit, has stopped.
	stalledAfter = 800 * time.Millisecond
	// After outageAfter it has had an outage. A full machine alone can hold up a link for most of that.
	outageAfter = 2 * time.Second

	// A write's time from its step to its commit is no queue, up to mostCommit. Beyond that a member must be falling behind.
	mostCommit = time.Second
	// A link is told that time again once it has changed by commitStep.
	commitStep = 20 * time.Millisecond
	// mostUnlisted bounds what a slow link adds to the layout's distances, and mostUnlistedInFlood does so while it sheds.
	mostUnlisted        = time.Second
	mostUnlistedInFlood = 250 * time.Millisecond
	// A link counts toward its primary's senders for one or two censusPeriods after its last write.
	censusPeriod = time.Second

	// A link that has no credit still sends one write in each probeGap. Its answer shows that those before it were taken.
	// In a crowd, where it has few spare credits, it waits for crowdProbeGap divided by those.
	probeGap      = 250 * time.Millisecond
	crowdProbeGap = 2 * time.Second
	// A primary that has refused every write for refusalGrace gets a link's credits only once in each probeGap.
	refusalGrace = time.Second

	// A flood begins when a queue grows although its oldest write has waited for floodAfter. Writes are then
	// refused after floodWait, which outlasts the time between two batches of answers. It ends
	// floodLife after the last refusal, or once the link is no longer slow.
	floodAfter = 600 * time.Millisecond
	floodWait  = 150 * time.Millisecond
	floodLife  = 10 * time.Second

	// An outage's backlog lasts until its deadlines, but one patient caller must not put off every refusal for longer than this.
	longestBacklog = 15 * time.Second

	// ReviewGap is how often a queue that is not empty must be served, even if no answer comes.
	ReviewGap = 50 * time.Millisecond
)

// For intake.go and schedule.go.
const (
	intakePeriod = 250 * time.Millisecond
	// cutGap lets a cut reach the followers, and their reports come back.
	cutGap = 750 * time.Millisecond
	// A limit ends once it has not been in use for unusedLimit. None begins for followers that have been late for lateFor.
	unusedLimit = 3 * time.Second
	lateFor     = 5 * time.Second
	// A follower that has stopped for a moment is late for oneReport.
	oneReport = 300 * time.Millisecond
	// If the primary's own proof is a hiccup older than usual, and yet no stall, all followers may be late for hiccupShowsFor.
	hiccup         = 100 * time.Millisecond
	hiccupShowsFor = 900 * time.Millisecond
	// A stall explains the followers' lag for stallExcuse after its end, and a limit that is younger than youngLimit.
	stallExcuse = time.Second
	youngLimit  = time.Second
	// A stall that has been noted for longStall leaves a backlog.
	longStall = 500 * time.Millisecond

	// The usual load is known after leastLearned. It is an average over about usualOver.
	leastLearned = 3 * time.Second
	usualOver    = 20 * time.Second

	// A Schedule saves up the turns of savedTurns, since writes come in bunches. None waits for more than longestTurnWait.
	// That is well under the second that an attempt at a Redis write has (W4), or it would wait only to be refused as overdue.
	savedTurns      = 100 * time.Millisecond
	longestTurnWait = 600 * time.Millisecond
)
