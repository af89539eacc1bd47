package workload

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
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
	near := r.spread()
	for i, timeout := range writerTimeouts {
		own, err := cascade.Dial(ctx, r.options.Addr, cascade.Options{Region: near[i%len(near)].Region, Credentials: r.options.Credentials})
		if err != nil {
			return fmt.Errorf("a client that only writes: %w", err)
		}
		r.writers = append(r.writers, &writer{client: own, timeout: timeout})
	}
	return nil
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
