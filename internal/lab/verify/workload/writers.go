package workload

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
)

// A shard that confirms somebody's writes may still be lost to one client. So some Go clients
// do nothing but write. No other session shares them, and so none finds the way for them.

// writerTimeouts has one for each such client.
var writerTimeouts = [...]time.Duration{200 * time.Millisecond, time.Second, 2 * time.Second, patience}

const writerPause = 50 * time.Millisecond

// writer is such a client.
type writer struct {
	client    *cascade.Client
	timeout   time.Duration
	confirmed atomic.Int64 // When its last confirmed write began.
}

// dialWriters puts them in each region in turn. The seed decides which region has which timeout.
func (r *Recorder) dialWriters(ctx context.Context) error {
	least, err := r.leastTimeout(ctx)
	if err != nil {
		return fmt.Errorf("the round trips between regions: %w", err)
	}
	near := r.spread()
	for i, timeout := range writerTimeouts {
		own, err := cascade.Dial(ctx, r.options.Addr, cascade.Options{Region: near[i%len(near)].Region, Credentials: r.options.Credentials})
		if err != nil {
			return fmt.Errorf("a client that only writes: %w", err)
		}
		r.writers = append(r.writers, &writer{client: own, timeout: max(timeout, least)})
	}
	return nil
}

// leastTimeout allows for a far forwarder and a far primary. No node starts a write whose call may have ended (W4),
// so one with less time than its round trips never commits.
func (r *Recorder) leastTimeout(ctx context.Context) (least time.Duration, err error) {
	if !r.options.Anywhere {
		return 0, nil
	}
	credentials, err := auth.Load(r.options.Credentials)
	if err != nil {
		return 0, err
	}
	router, err := route.Dial(ctx, route.Seeds(r.options.Addr), route.Options{Credentials: credentials})
	if err != nil {
		return 0, err
	}
	defer router.Close()
	distances := router.Layout().Distances
	for _, from := range distances.Regions {
		for _, to := range distances.Regions {
			least = max(least, 2*distances.Between(from, to))
		}
	}
	return least, nil
}

// keepWriting goes round the shards' ledgers, and stays with each until it has confirmed a write.
func (a actor) keepWriting(ctx context.Context, w *writer) {
	d, session, shards := &goDriver{a.Recorder, w.client.NewSession()}, a.newSession(), a.Covered()
	for turn := a.IntN(len(shards)); Sleep(a.running, writerPause); {
		op := a.newLedgerPut(shards[turn%len(shards)], history.GoClient)
		op.Session, op.Flags = session, history.Solo
		if a.write(ctx, d, op, manner{firstTimeout: w.timeout, abandon: true}); op.Result == history.OK {
			w.confirmed.Store(int64(op.Start))
			turn++
		}
	}
}

// AwaitWriters returns once each client that only writes has had a new write confirmed, or none for this long.
func (r *Recorder) AwaitWriters(ctx context.Context, gap time.Duration) {
	began := r.Now()
	waits := func(w *writer) bool {
		confirmed := history.Time(w.confirmed.Load())
		return confirmed < began && r.Now()-confirmed < gap
	}
	for slices.ContainsFunc(r.writers, waits) && Sleep(ctx, retryPause) {
		continue
	}
}
