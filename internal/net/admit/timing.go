package admit

import "time"

// For backoff.go.
const (
	longestBackoff = time.Second
)

// For gate.go.
const (
	longestHandshake = 10 * time.Second
	// acceptAgain is the pause after a port has failed to accept, as for want of open files.
	acceptAgain = 50 * time.Millisecond
)

// For handshakes.go.
const (
	// A TLS handshake and its packets cost a small machine about a millisecond, so one in
	// each handshakeGap is a quarter of a processor.
	handshakeGap = 4 * time.Millisecond
	// recoveringGap lets an operator in, and leaves the processor to the node's peers.
	recoveringGap = 250 * time.Millisecond
	// settleFor is about how long the lines of a cluster that has recovered take to pass.
	settleFor = 5 * time.Second
	// For forwardedFor after a forwarder's frame, a member lets in sparesPerSecond clients that could use
	// a forwarder too. Clients whose forwarders are cut off come later than that.
	forwardedFor    = 3 * time.Second
	sparesPerSecond = 10
	// longestHandshakeWait is under a client's three seconds for a dial, so the node does
	// no work for one that has given up.
	longestHandshakeWait = 2 * time.Second
)

// For port.go.
const (
	// longestQueueWait leaves a client with a short timeout most of it.
	longestQueueWait = 50 * time.Millisecond
	// A port stays crowded for crowdedFor after the last sign of it.
	crowdedFor = time.Second
	// An idle process wakes no sooner than shortestSleep, however short a time it asks for.
	shortestSleep = time.Millisecond
)

// For lobby.go.
const (
	// LobbyGrace outlasts a handshake across the world.
	LobbyGrace = time.Second
)
