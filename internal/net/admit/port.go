package admit

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A client that times out hangs up and connects again, which costs its server more than the request did. A crowd of them
// fills the kernel's queue of connections, until each has given up before it is accepted, and the server does nothing else.
// A refusal is no cure, since it costs a good part of a request and brings the client back at once.
//
// So while clients are giving up, a port keeps two rules. The connections that the server has go before new ones, and
// the kernel holds only as many new ones as will be accepted soon. The rest of the crowd is kept out at no cost.
// Neither rule holds up a server that has time to spare, and neither needs to know the clients' timeouts.
// See journal/clients-that-give-up.md.

const (
	// wastedPerSecond connections may be given up or turned away before a port counts as crowded.
	wastedPerSecond = 32
	// The bounds of the kernel's queue. The kernel cuts the second down to its own limit.
	shortestQueue, longestQueue = 8, 1<<16 - 1
	// Each gap between two new connections is at most 1/gapDecay shorter than the last.
	gapDecay = 8
)

// Port paces the new connections of a listening socket.
type Port struct {
	yield      func()
	limitQueue func(connections int)
	tolerated  *rate.Limiter
	crowded    atomic.Bool   // It changes under mu.
	gap        time.Duration // The last one. Only the caller of AwaitTurn uses it.

	mu     sync.Mutex
	signAt time.Time // Of the last sign of crowding.
	queue  int       // The limit in force.
}

// NewPort returns a Port that is not crowded. yield must return once the work that waits for a
// processor has had its turn, and limitQueue sets how many connections the kernel holds.
func NewPort(yield func(), limitQueue func(connections int)) *Port {
	return &Port{yield: yield, limitQueue: limitQueue, tolerated: rate.NewLimiter(wastedPerSecond, wastedPerSecond), queue: longestQueue}
}

// Crowded reports that many clients have lately given up, or that the queue has been slow ever since.
func (p *Port) Crowded() bool { return p.crowded.Load() }

// Wasted counts a connection that was turned away, or whose client did not wait for its reply.
func (p *Port) Wasted() {
	if p.tolerated.Allow() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stayCrowded()
}

// Accepted takes how long a connection has waited in the kernel's queue.
func (p *Port) Accepted(waited time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.Crowded() && waited > longestQueueWait {
		p.stayCrowded()
		p.setQueue(shortestQueue)
	}
}

// AwaitTurn is for the goroutine that accepts, after each connection that was still alive. A busy server falls idle
// whenever all its clients wait for a commit, and must not let in hundreds more then. So the gaps shrink only slowly.
func (p *Port) AwaitTurn() {
	if !p.Crowded() {
		p.gap = 0
		return
	}
	began := time.Now()
	p.yield()
	took := time.Since(began)
	p.gap = min(max(took, p.gap-p.gap/gapDecay), longestQueueWait)
	if rest := p.gap - took; rest >= shortestSleep {
		time.Sleep(rest)
	}
}

// stayCrowded needs mu.
func (p *Port) stayCrowded() {
	p.signAt = time.Now()
	if !p.crowded.Swap(true) {
		time.AfterFunc(longestQueueWait, p.relax)
	}
}

// relax runs at intervals while the port is crowded. The queue grows with time, and not with each connection,
// since the clients that the kernel has ignored come back together a second later, and must find room.
func (p *Port) relax() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.signAt) >= crowdedFor {
		p.crowded.Store(false)
		p.setQueue(longestQueue)
		return
	}
	p.setQueue(min(2*p.queue, longestQueue))
	time.AfterFunc(longestQueueWait, p.relax)
}

// setQueue needs mu.
func (p *Port) setQueue(connections int) {
	if connections != p.queue {
		p.queue = connections
		p.limitQueue(connections)
	}
}
