package node

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// noteWait finds requests that lay in the socket for long. Only a connection that has stood
// still for as long can have any, so a busy one never asks the kernel.
func (c *client) noteWait(now shard.Instant) {
	if now.Sub(c.servedAt) >= wire.LongWait {
		c.node.reads.meter.Waited(c.conn.Silence(), now)
	}
	c.servedAt = now
}

// slow is wire.NodeStatus.Slow.
func (n *node) slow() bool {
	redis := n.redis.Load()
	return redis != nil && (n.reads.meter.Slow(clock.Now()) || redis.LongestWait() >= wire.LongWait)
}
