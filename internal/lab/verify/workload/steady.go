package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const steadyPause = 5 * time.Millisecond

// Steady writes and reads every shard as an application does, with one call for
// each request and no retry of its own, until the result is called. That returns
// the first request that failed. It uses the Go client, or if a node is named, a
// Redis connection to it.
func (r *Recorder) Steady(ctx context.Context, through cascade.NodeID) (stop func() error) {
	running, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var mu sync.Mutex
	var failure error
	for i, shard := range r.Covered() {
		group.Go(func() {
			var d driver = &goDriver{r, r.clients[i%len(r.clients)].NewSession()}
			via := history.GoClient
			if through != "" {
				resp := &respDriver{Recorder: r, pick: func() history.Node { return r.nodeNamed(through) }}
				defer resp.disconnect()
				d, via = resp, history.Extended
			}
			var err error
			for err == nil && Sleep(running, steadyPause) {
				err = r.putAndGet(ctx, d, r.newLedgerPut(shard, via))
			}
			mu.Lock()
			defer mu.Unlock()
			if failure == nil {
				failure = err
			}
		})
	}
	return func() error {
		cancel()
		group.Wait()
		return failure
	}
}

func (r *Recorder) putAndGet(ctx context.Context, d driver, put *history.Op) error {
	if r.write(ctx, d, put, manner{firstTimeout: patience, abandon: true}); put.Result != history.OK {
		return fmt.Errorf("%s", r.Describe(put))
	}
	get := &history.Op{
		Kind: history.Get, Via: put.Via, Tag: put.Tag, After: put.Position, MaxAge: history.DefaultAge,
		Items: []history.Item{{Slot: put.Items[0].Slot}},
	}
	if !r.attempt(ctx, get, patience, func(ctx context.Context) error { return d.get(ctx, get) }) {
		return fmt.Errorf("%s", r.Describe(get))
	}
	return nil
}
