package dashboard

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// hotKeysUnder repeats a pipeline, and adds up the hot keys until "{t}read" shows at least half of its six reads for each write of "{t}written".
func hotKeysUnder(t *testing.T, c *devcluster.Cluster, commands [][]any) map[string]Rates {
	ctx, stop := context.WithCancel(t.Context())
	stock := redis.NewClient(&redis.Options{Addr: c.Nodes[0].RESP, ReadTimeout: patience})
	defer stock.Close()
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for ctx.Err() == nil {
			pipeline := stock.Pipeline()
			for _, command := range commands {
				pipeline.Do(ctx, command...)
			}
			_, _ = pipeline.Exec(ctx) // Some commands are meant to fail.
		}
	})
	sums := map[string]Rates{}
	await(t, c.Nodes[0].URL+"/api/overview", func(o Overview) bool {
		for _, hot := range o.HotKeys {
			sums[hot.Key] = Rates{sums[hot.Key].Reads + hot.Reads, sums[hot.Key].Writes + hot.Writes}
		}
		return sums["{t}written"].Writes > 0 && sums["{t}read"].Reads > 3*sums["{t}written"].Writes
	})
	return sums
}

func TestHotKeysShowWhatHappened(t *testing.T) {
	times := func(n int, command ...any) [][]any { return slices.Repeat([][]any{command}, n) }
	write, reads := times(8, "INCR", "{t}written"), times(48, "GET", "{t}read")
	for name, commands := range map[string][][]any{
		"between writes": slices.Concat(write[:4], reads, write[4:]),
		"inside MULTI":   slices.Concat(times(1, "MULTI"), write, reads, times(1, "EXEC")),
		"on the primary": slices.Concat(times(1, "MULTI"), write, reads, times(8, "HLEN", "{t}hash"), times(1, "EXEC")),
		"failed writes": slices.Concat(times(1, "MULTI"), write, reads, times(1, "EXEC"),
			times(8, "SET", "{t}absent", 1, "XX"), times(8, "DEL", "{t}gone"), times(8, "CS.SET", "{t}conflict", 1, "IFVERSION", 7)),
	} {
		t.Run(name, func(t *testing.T) {
			keys := hotKeysUnder(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), commands)
			for key, rates := range keys {
				if rates.Writes > 0 && key != "{t}written" {
					t.Errorf("%s was never written, and shows %+v", key, rates)
				}
			}
		})
	}
}

func TestAFrozenStoreAndADeadRegionShow(t *testing.T) {
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 4, Regions: 3})
	url := c.Nodes[0].URL + "/api/overview"
	healthy := func(o Overview) bool { return len(o.Problems) == 0 }
	await(t, url, healthy)
	c.Controls[0].Pause()
	began := time.Now()
	await(t, url, func(o Overview) bool {
		return slices.ContainsFunc(o.Problems, func(p Problem) bool { return p.Alert == survey.ControlStoreUnusable })
	})
	t.Logf("the frozen store showed after %v", time.Since(began))
	c.Controls[0].Resume()
	await(t, url, healthy)

	c.Nodes[2].Kill()
	await(t, url, func(o Overview) bool {
		return o.Regions[2].Up == 0 && o.Regions[2].Serving == 0 && o.Regions[2].Copies == 4 && o.Total.Copies == 12
	})
}
