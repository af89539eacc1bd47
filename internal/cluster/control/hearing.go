package control

import (
	"sync/atomic"
	"time"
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

// hearAgain notes that the watch of the layout is renewed. The store may just have started, so the failing members are dialled at once.
func (c *Client) hearAgain() {
	c.hearing.regainedAt.Store(new(time.Now()))
	c.hearing.lostAt.Store(nil)
	for _, member := range c.pool.all() {
		member.redial()
	}
}
