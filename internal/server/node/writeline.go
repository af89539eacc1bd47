package node

import (
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/protocol/core"
)

// maxSharedStep bounds the writes of one step, but for the last connection's batch.
const maxSharedStep = 2 * maxBatch

// writeLine gives all connections' writes one place among those who wait for the engine. The
// first in line takes the step for those behind it. With a step for each connection, a ping
// would wait behind all of them, and the node would do less the further it fell behind.
type writeLine struct {
	mu      sync.Mutex
	waiting []*client // Those at the front stay until their step has ended.
}

// pass returns once the client's writes have had their step.
func (l *writeLine) pass(c *client) {
	if !l.join(c) && !<-c.leads {
		return
	}
	served := 1
	c.node.engine.step(func(core *core.Core) {
		front := l.front()
		served = len(front)
		for _, c := range front {
			c.write(core, c.writes)
		}
	})
	l.leave(served)
}

func (l *writeLine) join(c *client) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, c)
	return len(l.waiting) == 1
}

// front returns the clients that share the next step.
func (l *writeLine) front() []*client {
	l.mu.Lock()
	defer l.mu.Unlock()
	count := 0
	for ops := 0; count < len(l.waiting) && ops < maxSharedStep; count++ {
		for _, w := range l.waiting[count].writes {
			ops += len(w.req.Write.Ops)
		}
	}
	return l.waiting[:count]
}

// leave lets the served clients go on, and the next one lead.
func (l *writeLine) leave(served int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.waiting[1:served] {
		c.leads <- false
	}
	if l.waiting = slices.Delete(l.waiting, 0, served); len(l.waiting) > 0 {
		l.waiting[0].leads <- true
	}
}
