package main

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
)

const (
	warmUp       = time.Second
	servedWithin = time.Second
)

// period is the measured part of a run, on its ledger's clock.
type period struct{ from, to time.Duration }

func (w period) holds(t time.Duration) bool { return w.from <= t && t < w.to }
func (w period) seconds() float64           { return (w.to - w.from).Seconds() }

// watch waits for the period to pass, and returns the cores used during it.
func (w period) watch(ctx context.Context, g *ledger, pids ...int) (servers, generator float64) {
	_ = bench.Sleep(ctx, w.from-g.now()) // The caller checks ctx.
	serverCores, ownCores := meterCores(pids...), meterCores(os.Getpid())
	_ = bench.Sleep(ctx, w.to-g.now())
	return serverCores(), ownCores()
}

// tally counts requests of one kind. One that never ends counts as failed.
type tally struct {
	begun atomic.Uint64

	mu                      sync.Mutex
	ended, answered, served uint64
	latency                 bench.Histogram
	failure                 error // The first.
}

func (t *tally) begin() { t.begun.Add(1) }

func (t *tally) end(taken time.Duration, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended++
	if err != nil {
		if t.failure == nil {
			t.failure = err
		}
		return
	}
	t.answered++
	if taken <= servedWithin {
		t.served++
	}
	t.latency.Record(taken)
}

// drain waits until every request has ended, or ctx has.
func (t *tally) drain(ctx context.Context) {
	for {
		t.mu.Lock()
		done := t.ended == t.begun.Load()
		t.mu.Unlock()
		if done || bench.Sleep(ctx, retryGap) != nil {
			return
		}
	}
}

// total sums up tallies, and returns one of their failures. A request that failed
// or is still open enters the latencies as the longest that a run waits, so that
// dropping requests cannot improve a percentile.
func total(ctx context.Context, w period, tallies []tally) (sum bench.Traffic, failure error) {
	var latency bench.Histogram
	var served uint64
	for i := range tallies {
		t := &tallies[i]
		t.drain(ctx)
		t.mu.Lock()
		sum.Answered, sum.Failed, served = sum.Answered+t.answered, sum.Failed+t.begun.Load()-t.answered, served+t.served
		latency.Merge(&t.latency)
		if failure == nil {
			failure = t.failure
		}
		t.mu.Unlock()
	}
	for range sum.Failed {
		latency.Record(drainTimeout)
	}
	sum.PerSecond, sum.Latency = float64(sum.Answered)/w.seconds(), latency.Spread()
	sum.Served = float64(served) / float64(max(sum.Answered+sum.Failed, 1))
	return sum, failure
}
