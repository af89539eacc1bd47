//go:build faults

package strain

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/fair"
)

const (
	floodClients = 16
	floodKeys    = 100_000
	peakDepth    = 256 // Requests in flight on each client, to find the peak.
	overloadBy   = 5
)

func TestFloodThroughTheGoClient(t *testing.T) {
	fair.Run(t, func(t *testing.T) {
		r := start(t, devcluster.Options{Nodes: 5, Memory: floodMemory})
		load, crowd := r.startLoad(), r.newCrowd()
		for _, writeShare := range []float64{1, 0, 0.1} {
			memory := r.watchMemory(r.Nodes...)
			peak := crowd.run(writeShare, *floodFor/4, (*caller).closedLoop)
			rate := overloadBy * peak.perSecond(&peak.answered)
			flood := crowd.run(writeShare, *floodFor, func(c *caller, ctx context.Context) { c.openLoop(ctx, rate/floodClients) })
			during := load.lap()
			recovery := r.await("a quarter second without failure or delay", func() bool {
				time.Sleep(time.Second / 4)
				f := load.lap()
				return f.Reads.Failed+f.Writes.Failed == 0 && max(f.Writes.Latency.P99, f.Reads.Latency.P99, f.Lag.Excess.P99) < 250
			})
			most := memory()
			offered := float64(flood.answered.Load()+flood.shed.Load()) / floodFor.Seconds()
			t.Logf("%.0f%% writes: peak %.0f/s; offered %.0f/s: %v, drained in %v; at most %d MB; normal after %v; others' lag %v",
				100*writeShare, rate/overloadBy, offered, flood, (flood.taken - *floodFor).Round(poll), most/megabyte, recovery.Round(poll), during.Lag.Excess)
			if wantOnlyShedding(t, during); flood.answered.Load() == 0 || most > floodMemory*5/4 {
				t.Error("want progress, in bounded memory")
			}
		}
		r.wantNoFailover()
		load.finish()
	})
}

// crowd is many clients, each driven by one goroutine, so that it can offer more
// than a cluster holds.
type crowd struct {
	t        *testing.T
	sessions []*cascade.Session
	keys     []string
}

func (r *rig) newCrowd() *crowd {
	c := &crowd{t: r.t}
	for range floodClients {
		client, err := cascade.Dial(r.t.Context(), r.Addr(), cascade.Options{})
		r.must(err)
		r.t.Cleanup(func() { _ = client.Close() })
		c.sessions = append(c.sessions, client.NewSession())
	}
	for i := range floodKeys {
		c.keys = append(c.keys, "flood:"+strconv.Itoa(i))
	}
	return c
}

// run returns once every request has ended, and counts the time until then.
func (c *crowd) run(writeShare float64, d time.Duration, drive func(*caller, context.Context)) *replies {
	counts, began := new(replies), time.Now()
	ctx, cancel := context.WithTimeout(c.t.Context(), d)
	defer cancel()
	var all sync.WaitGroup
	for _, session := range c.sessions {
		all.Go(func() {
			own := &caller{crowd: c, session: session, writeShare: writeShare, value: rows{bytes: 200}.value(0)}
			drive(own, ctx)
			own.open.Wait()
			counts.answered.Add(own.answered.Load())
			counts.shed.Add(own.shed.Load())
			if err := own.failure.Load(); err != nil {
				fair.Timed(c.t).Errorf("a request failed with %v", *err)
			}
		})
	}
	all.Wait()
	counts.taken = time.Since(began)
	return counts
}

// caller is one client of a crowd.
type caller struct {
	*crowd
	replies
	session    *cascade.Session
	writeShare float64
	value      []byte
	open       sync.WaitGroup
	failure    atomic.Pointer[error]
}

func (c *caller) send(then func()) {
	ended := func(err error) {
		switch {
		case err == nil:
			c.answered.Add(1)
		case isOverloaded(err):
			c.shed.Add(1)
		default:
			failure := fmt.Errorf("%w", err)
			c.failure.Store(&failure)
		}
		then()
		c.open.Done()
	}
	c.open.Add(1)
	if key := c.keys[rand.N(len(c.keys))]; rand.Float64() < c.writeShare {
		c.session.PutAsync(key, c.value, func(_ cascade.Written, err error) { ended(err) })
	} else {
		c.session.GetAsync(key, func(_ cascade.Item, err error) { ended(err) }, cascade.NoSession())
	}
}

func (c *caller) closedLoop(ctx context.Context) {
	places := make(chan struct{}, peakDepth)
	for ctx.Err() == nil {
		places <- struct{}{}
		c.send(func() { <-places })
	}
}

func (c *caller) openLoop(ctx context.Context, rate float64) {
	const mostAtOnce = 4096
	for began, sent := time.Now(), 0; ctx.Err() == nil; {
		due := min(int(time.Since(began).Seconds()*rate)-sent, mostAtOnce)
		for range due {
			c.send(func() {})
		}
		if sent += due; due < mostAtOnce {
			_ = bench.Sleep(ctx, time.Millisecond)
		}
	}
}
