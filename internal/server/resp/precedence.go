package resp

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A transaction must read between two writes of a key, so one client that writes it without a pause can win
// every time. One that keeps losing therefore claims precedence: this node's other writes to the keys that it
// reads wait. Correctness rests on version checks, not on this.

const (
	// lossesBeforeClaim leaves room for an old read, which costs one attempt.
	lossesBeforeClaim = 2
	// A claim is brief, since it does nothing against other nodes' writes.
	claimedAttempts = 4
)

// precedence holds the claims of a node's transactions.
type precedence struct {
	count atomic.Int32 // Spares other writes the lock while there is no claim.

	mu   sync.Mutex
	ends map[string]<-chan struct{} // By key.
}

// claim makes other writes to the keys wait, until it is released or has lasted too long.
func (p *precedence) claim(ctx context.Context, keys [][]byte) (release func()) {
	ctx, release = context.WithTimeout(ctx, maxClaimTime)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count.Add(1)
	for _, key := range keys {
		p.ends[string(key)] = ctx.Done()
	}
	context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.count.Add(-1)
		for _, key := range keys {
			if p.ends[string(key)] == ctx.Done() {
				delete(p.ends, string(key))
			}
		}
	})
	return release
}

// against returns the end of some claim on a key that the jobs write, or nil.
func (p *precedence) against(jobs []*job) <-chan struct{} {
	if p.count.Load() == 0 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, j := range jobs {
		for _, op := range j.step.ops {
			if end := p.ends[string(op.Key)]; end != nil && op.Kind != shard.OpRead {
				return end
			}
		}
	}
	return nil
}

// giveWay waits for one claim at most, so that claims cannot starve a write in their turn.
func (p *precedence) giveWay(ctx context.Context, jobs []*job) {
	end := p.against(jobs)
	if end == nil {
		return
	}
	competing, cancel := timeToCompete(ctx)
	defer cancel()
	select {
	case <-end:
	case <-competing.Done():
	}
}

// contest counts a transaction's attempts, and holds its claim.
type contest struct {
	*precedence
	attempts int
	release  func()
}

// begin comes before each attempt.
func (c *contest) begin(ctx context.Context, keys [][]byte) {
	switch c.attempts {
	case lossesBeforeClaim:
		c.release = c.claim(ctx, keys)
	case lossesBeforeClaim + claimedAttempts:
		c.end()
	}
	c.attempts++
}

func (c *contest) end() {
	if c.release != nil {
		c.release()
	}
}
