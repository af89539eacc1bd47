package node

import (
	"sync"

	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// wants gathers requests for early proofs. Those of all the reads in hand share one
// step, and so one frame on each hop to the primary.
type wants struct {
	mu     sync.Mutex
	shards []shard.ID // Unless it is empty, a call of sendWants is on its way.
}

// want asks for a proof from now on, unless a request is open. The reads that its proof
// leaves waiting then share the next. So the engine takes one step for a round, however
// many reads there are, and they do not queue for it ahead of the pings.
func (r *reads) want(id shard.ID, now shard.Instant) {
	view, w := &r.copyViews[id], &r.wants
	if open := view.wanted.Load(); shard.Instant(open) > view.date().Anchor || !view.wanted.CompareAndSwap(open, int64(now)) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.shards = append(w.shards, id); len(w.shards) == 1 {
		poll.Go(r.sendWants)
	}
}

// isWanted reports that a request for a proof is open.
func (view *copyView) isWanted() bool { return shard.Instant(view.wanted.Load()) > view.date().Anchor }

func (r *reads) sendWants() {
	poll.ExtendTurn() // For the connections that the last proofs have woken.
	w := &r.wants
	w.mu.Lock()
	shards := w.shards
	w.shards = nil
	w.mu.Unlock()
	now := clock.Now()
	r.node.engine.stepForClient(func(c *core.Core) {
		for _, id := range shards {
			c.Want(id, now)
		}
	})
}
