package node

import (
	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// goRound waits as a client's write does: for a worker, for a turn, and for a step.
func (n *node) goRound(done func(shard.Instant)) {
	poll.Go(func() {
		turn := n.clients.Turn()
		turn.Begin(admit.SmallBytes + 1)
		turn.End()
		n.engine.stepForClient(func(*core.Core) {})
		done(clock.Now())
	})
}

// rationed reports that a flood may shed a request. Nodes bound their own queues, and a repeat could only come again.
func (c *client) rationed(req *wire.Request) bool {
	return req.Verb == wire.Change && req.Forward == 0 && !req.Write.Repeat && !c.ofNode
}

// excessWrites returns how many of the batch's rationed writes must be refused.
func (c *client) excessWrites(now shard.Instant) int {
	writes := 0
	for i := range c.batch {
		if c.rationed(&c.batch[i]) {
			writes++
		}
	}
	if writes == 0 {
		return 0
	}
	return c.node.ration.Excess(&c.sender, writes, now)
}
