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
	// Input waits only while at least leastCrowd thin connections have had some in each crowdWindow.
	// With fewer, most ticks would serve one request or none.
	crowdWindow = 20 * tick
	leastCrowd  = 40
	// Input that follows the last within briskGap may be from a caller who waits for each answer.
	briskGap = 4 * tick
)
