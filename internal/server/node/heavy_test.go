package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
)

// BenchmarkBesideHeavyCommands has 20 Redis clients repeat a transaction at the limits of its budget. Beside
// the usual bystander, a neighbour writes another shard through the same node, and so over the same connection.
func BenchmarkBesideHeavyCommands(b *testing.B) {
	const clients = 20
	slowScan := []any{"ZSCAN", "{h}a", 0, "MATCH", "*[" + strings.Repeat("z", 1_000_000) + "]"}
	for name, commands := range map[string][][]any{
		"store":   {{"ZUNIONSTORE", "{h}to", 1, "{h}a"}},
		"refused": {{"ZUNIONSTORE", "{h}to", 4, "{h}a", "{h}a", "{h}a", "{h}a"}},
		"pattern": {{"SADD", "{h}s", 1}, slowScan, slowScan, slowScan},
		"floats":  slices.Repeat([][]any{{"HINCRBYFLOAT", "{h}f", "f", "1e4900"}}, 1000),
		"reads":   slices.Repeat([][]any{{"ZINTERCARD", 2, "{h}a", "{h}a"}}, 60),
	} {
		b.Run(name, func(b *testing.B) {
			c, ctx := startLarge(b, largeShards, 256<<20), b.Context()
			db := redis.NewClient(&redis.Options{Addr: c.Cluster.Nodes[0].RESP, MaxRetries: -1, PoolSize: 2 * clients, ReadTimeout: time.Minute})
			defer db.Close()
			for i := range 30 {
				members := make([]redis.Z, 1000)
				for j := range members {
					members[j].Member = fmt.Sprint(i, ":", j)
				}
				c.check(db.ZAdd(ctx, "{h}a", members...).Err())
			}
			var neighbour, heavy latencies
			var done atomic.Bool
			var load sync.WaitGroup
			c.measure(b, func() {
				for range clients {
					load.Go(func() {
						for !done.Load() {
							began, transaction := time.Now(), db.TxPipeline()
							for _, command := range commands {
								transaction.Do(ctx, command...)
							}
							_, err := transaction.Exec(ctx)
							heavy.note(began, err)
						}
					})
				}
				for end := time.Now().Add(2 * loadFor); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
					began := time.Now()
					neighbour.note(began, db.Set(ctx, keyOutside("{h}"), 1, 0).Err())
				}
				done.Store(true)
			})
			load.Wait()
			neighbour.report(b, "neighbour")
			b.ReportMetric(float64(len(heavy.all)), "heavy-done")
			b.ReportMetric(float64(c.peakMemory()>>20), "peak-MiB")
		})
	}
}

// peakMemory returns the most that any node has had resident, or zero where the kernel does not tell.
func (c *largeCluster) peakMemory() (bytes uint64) {
	for _, n := range c.Cluster.Nodes {
		if process, err := procfs.NewProc(n.PID()); err == nil {
			status, _ := process.NewStatus()
			bytes = max(bytes, status.VmHWM)
		}
	}
	return bytes
}

// keyOutside returns a key of another shard.
func keyOutside(key string) string {
	for other := "0"; ; other += "0" {
		if shard.Of([]byte(other), largeShards) != shard.Of([]byte(key), largeShards) {
			return other
		}
	}
}

func TestLargeRepliesInFlightStopNoOtherShardsWrites(t *testing.T) {
	const memory, replyBytes = 128 << 20, 900_000
	t.Parallel()
	// flood returns how many of its writes have committed.
	flood := func(t *testing.T, options func(id string) []cascade.WriteOption) int {
		t.Parallel()
		c := startLarge(t, largeShards, memory)
		_, err := c.HSet(t.Context(), "{h}pages", map[string][]byte{"home": make([]byte, replyBytes)})
		noError(t, err)
		var clients sync.WaitGroup
		var committed atomic.Int32
		for client := range 10 {
			clients.Go(func() {
				for call := range 6 {
					count := cascade.HIncrByOp("{h}counts", "views", 1, options(fmt.Sprint(client, ":", call))...)
					if _, err := c.Batch(t.Context(), count, cascade.CommandOp([]string{"HGET", "{h}pages", "home"})); err == nil {
						committed.Add(1)
					}
				}
			})
		}
		clients.Wait()
		_, err = c.Put(t.Context(), keyOutside("{h}"), nil)
		noError(t, err)
		return int(committed.Load())
	}
	t.Run("kept for a request id", func(t *testing.T) {
		got := flood(t, func(id string) []cascade.WriteOption { return []cascade.WriteOption{cascade.RequestID(id)} })
		if most := memory/8/replyBytes + 1; got == 0 || got > most {
			t.Errorf("%d replies are kept, and %d fit", got, most)
		}
	})
	t.Run("dropped once their sender has them", func(t *testing.T) {
		if flood(t, func(string) []cascade.WriteOption { return nil }) == 0 {
			t.Error("no write has committed")
		}
	})
}

func TestPoppedMembersDoNotFillTheMemoryForRequestIDs(t *testing.T) {
	const memory, memberBytes, members = 128 << 20, 1000, 400
	const pops = memory / 4 / (members * memberBytes) // Half of them would fit.
	t.Parallel()
	c, ctx := startLarge(t, largeShards, memory), t.Context()
	db := redis.NewClient(&redis.Options{Addr: c.Cluster.Nodes[0].RESP, MaxRetries: -1, ReadTimeout: time.Minute})
	defer db.Close()
	queued := make([]redis.Z, members)
	for i := range queued {
		queued[i].Member = fmt.Sprintf("%0*d", memberBytes, i)
	}
	for range pops {
		noError(t, db.ZAdd(ctx, "queue", queued...).Err())
		noError(t, db.ZPopMin(ctx, "queue", members).Err())
		noError(t, db.ZAdd(ctx, "queue", queued...).Err())
		_, err := c.Batch(ctx, cascade.CommandOp([]string{"ZPOPMIN", "queue", fmt.Sprint(members)}))
		noError(t, err)
	}
}
