package auth_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// offer starts writes at a rate until ctx ends, and tells how each has ended.
func offer(ctx context.Context, client *cascade.Client, perSecond, valueBytes int, ended func(time.Duration, error)) {
	var open sync.WaitGroup
	value := make([]byte, valueBytes)
	for began, sent := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for ; float64(sent) < time.Since(began).Seconds()*float64(perSecond) && ctx.Err() == nil; sent++ {
			at := time.Now()
			open.Add(1)
			client.PutAsync(fmt.Sprint(perSecond, ":", sent%10_000), value, func(_ cascade.Written, err error) {
				ended(time.Since(at), err)
				open.Done()
			})
		}
	}
	open.Wait()
}

// BenchmarkAServiceBesideAGreedyOne has a small writer share a gateway with a large one.
func BenchmarkAServiceBesideAGreedyOne(b *testing.B) {
	const share, smallRate, floodRate, floodBytes, lasts = 5000, 500, 100_000, 4000, 6 * time.Second
	c := devclustertest.Start(b, devcluster.Options{Nodes: 4, Shards: 16, Secure: true, GatewaysPerRegion: 1})
	clients := map[string]*cascade.Client{}
	for name, terms := range map[string]auth.Terms{"small": {}, "limited": {WritesPerSecond: share}, "unlimited": {}} {
		if err := c.Master.AddToken(name, auth.ReadWrite, terms); err != nil {
			b.Fatal(err)
		}
	}
	for name, token := range map[string]string{"small": "small", "limited": "limited", "unlimited": "unlimited", "alike": "small"} {
		wait.Poll{Every: 100 * time.Millisecond, For: patience}.UntilNil(b, func() (err error) {
			clients[name], err = cascade.Dial(b.Context(), c.Gateways[0].RESP, cascade.Options{Credentials: c.Master.Client(token)})
			return err
		})
		defer clients[name].Close()
	}
	for _, load := range []struct {
		name, client string
		rate, bytes  int
	}{
		{"calm", "limited", share, 100}, {"ten-times-its-limit", "limited", 10 * share, 100},
		{"flood-of-another-token", "unlimited", floodRate, floodBytes}, {"flood-of-the-same-token", "alike", floodRate, floodBytes},
	} {
		b.Run(load.name, func(b *testing.B) {
			ctx, cancel := context.WithTimeout(b.Context(), lasts)
			defer cancel()
			var large sync.WaitGroup
			var confirmed atomic.Int64
			large.Go(func() {
				offer(ctx, clients[load.client], load.rate, load.bytes, func(_ time.Duration, err error) {
					if err == nil {
						confirmed.Add(1)
					}
				})
			})
			time.Sleep(lasts / 3) // The large one spends what it has saved up, and is found out.
			var mu sync.Mutex
			var times []time.Duration
			failed := 0
			offer(ctx, clients["small"], smallRate, 100, func(took time.Duration, err error) {
				mu.Lock()
				defer mu.Unlock()
				if times = append(times, took); err != nil {
					failed++
				}
			})
			large.Wait()
			slices.Sort(times)
			b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "small-p99-ms")
			b.ReportMetric(100*float64(failed)/float64(len(times)), "small-failed-%")
			b.ReportMetric(float64(confirmed.Load())/lasts.Seconds(), "large-writes/s")
		})
	}
}
