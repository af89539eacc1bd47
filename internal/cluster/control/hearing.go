package control

import (
	"context"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// hearing times how long the watch of the layout has been failing. A member that loses its quorum
// keeps its connections, but ends that watch and answers no read.
type hearing struct{ lostAt, regainedAt atomic.Pointer[time.Time] }

func (h *hearing) lose() { h.lostAt.CompareAndSwap(nil, new(time.Now())) }

func (h *hearing) deaf() bool {
	at := h.lostAt.Load()
	return at != nil && time.Since(*at) > deafAfter
}

// outdates reports that a quorum has answered since a dial failed.
func (h *hearing) outdates(failedAt *time.Time) bool {
	at := h.regainedAt.Load()
	return at != nil && failedAt != nil && at.After(*failedAt) && h.lostAt.Load() == nil
}

// hearAgain is bulk for the watch of the layout. The store may just have started, so the failing members are dialled at once.
func (c *Client) hearAgain(ctx context.Context, op clientv3.Op) (*endpoint, *clientv3.TxnResponse, error) {
	e, reply, err := c.bulk(ctx, op)
	if err == nil {
		c.hearing.regainedAt.Store(new(time.Now()))
		c.hearing.lostAt.Store(nil)
		for _, member := range c.pool.endpoints {
			member.redial()
		}
	}
	return e, reply, err
}
