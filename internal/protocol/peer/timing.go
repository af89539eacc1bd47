package peer

import "time"

// For busy.go.
const (
	// busyFrom is the habitual delay from which a node counts as short of processor time.
	busyFrom = 50 * time.Millisecond
	// swampedFrom is the delay from which it is far behind with its work.
	swampedFrom = slackFactor * busyFrom
	// MaxWait bounds the whole wait for a busy member. The rest of P5's 10 s is for the failover's own steps.
	MaxWait = 5 * time.Second
)

// For dates.go.
const (
	// longStop is well under any client's timeout, since a peer's clock may show only a part of a stop.
	longStop = time.Second
)

// For health.go.
const (
	// forgetAfter is the gap in pings after which old failures are forgotten.
	forgetAfter = 2 * time.Second
	// usualPeriod is how long the shortest round trip is remembered, at least.
	usualPeriod = 30 * time.Second
	// maxJitter caps how much longer a jittery link makes anyone wait.
	maxJitter = 100 * time.Millisecond
	// outageAfter is the wait for an answer, beyond the usual, that shows that the link was out.
	outageAfter = 500 * time.Millisecond
	// AnswerLife is how long an answer to a ping counts between healthy nodes.
	AnswerLife = 300 * time.Millisecond
	// HealWait is the longest that one connection may take to follow another back after a cut.
	HealWait = time.Second
	// A link is sluggish once every answer has been sluggishBy late for sluggishAfter.
	// A proof crosses it three times or more, and would arrive nearly spent.
	sluggishBy    = 800 * time.Millisecond
	sluggishAfter = time.Second
)

// For hurry.go.
const (
	// leastHurryGap is the least time between two urgent pings while the first has no answer.
	leastHurryGap = time.Millisecond
)

// For knock.go.
const (
	knockEvery = time.Second
)

// For lateness.go.
const (
	// A delay is remembered until none of its size has followed for calmAfter.
	calmAfter = 3 * time.Second
	// minLateness is the shortest delay that counts.
	minLateness = 20 * time.Millisecond
	// Waits grow by slackFactor times a habitual delay, up to maxSlack. A failover
	// then still ends before the followers run out of proof.
	slackFactor = 4
	maxSlack    = 1500 * time.Millisecond
)

// For padding.go.
const (
	padEvery = 2 * time.Second
)

// For stalls.go.
const (
	// TCP sends a lost packet again after 200 ms, so a ping behind it is late by stallFrom on average.
	stallFrom = 100 * time.Millisecond
	// StallMemory is how long a stall counts.
	StallMemory = 10 * time.Second
)

// For table.go.
const (
	// startGrace is how long after its own start a node waits for a peer that has
	// never answered, since nodes that start together are not ready together.
	startGrace = 2 * time.Second
)
