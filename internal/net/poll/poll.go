// Package poll watches clients' sockets in place of Go's runtime, so that an idle connection needs
// no goroutine, and the requests of many thin ones share a wake-up. Like the runtime's poller, it serves
// the whole process. See journal/one-loop.md.
//
// Only Linux has it. Elsewhere Adopt takes no socket, and each connection waits in a read of its own.
package poll

import "time"

const (
	// tick is how long a thin connection's input may wait for that of others.
	tick = time.Millisecond
	// Input waits only while at least leastCrowd thin connections have had some in each crowdPeriod.
	// With fewer, most ticks would serve one request or none.
	crowdPeriod = 20 * tick
	leastCrowd  = 40
	// Input that follows the last within briskGap may be from a caller who waits for each answer.
	briskGap = 4 * tick
)

// Pace says whether a connection's input may wait for a tick.
type Pace bool

const (
	// AtOnce is for a node's Go clients. Ticks would save a fifth of what their thin reads cost, but double their p99 on a
	// quiet machine. Change it only if processors matter more than that millisecond. See journal/one-loop.md.
	AtOnce Pace = false
	// ByTicks is for Redis clients, whose reads then also share a ping or a round.
	ByTicks Pace = true
)
