package control

import (
	"context"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// hearing times how long the watch of the layout has been failing. A member that loses its quorum
// keeps its connections, but ends that watch and answers no read.
type hearing struct{ lostAt atomic.Pointer[time.Time] }

func (h *hearing) lose() { h.lostAt.CompareAndSwap(nil, new(time.Now())) }

func (h *hearing) deaf() bool {
	at := h.lostAt.Load()
	return at != nil && time.Since(*at) > deafAfter
}

// regainedBy returns a fetcher whose success ends the failure.
func (h *hearing) regainedBy(fetch fetcher) fetcher {
	return func(ctx context.Context, op clientv3.Op) (*endpoint, *clientv3.TxnResponse, error) {
		e, reply, err := fetch(ctx, op)
		if err == nil {
			h.lostAt.Store(nil)
		}
		return e, reply, err
	}
}
