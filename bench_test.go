package cascade_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	rowBytes = 100
	manyRows = 100_000
)

// stopwatch times operations through both interfaces, one call at a time, with
// the same follower serving the reads.
type stopwatch struct {
	*testing.B
	ctx    context.Context
	client *cascade.Client
	redis  *redis.Client
}

// BenchmarkOperations times each kind of call, through the Go client and through RESP.
func BenchmarkOperations(b *testing.B) {
	cluster := devclustertest.Start(b, devcluster.Options{Nodes: 5, Shards: 16})
	follower := cluster.Nodes[4]
	s := stopwatch{
		B: b, ctx: b.Context(),
		client: must(cascade.Dial(b.Context(), follower.Addr, cascade.Options{Prefer: follower.ID})),
		redis:  redis.NewClient(&redis.Options{Addr: follower.RESP, MaxRetries: -1, OnConnect: readOnly}),
	}
	defer s.client.Close()
	defer s.redis.Close()
	s.smallWrites()
	s.batches()
	s.scans()
	s.feeds()
	s.pipelines()
	s.removals()
	s.values()
}

// readOnly gives plain Redis reads the age that the Go client's have.
func readOnly(ctx context.Context, conn *redis.Conn) error { return conn.ReadOnly(ctx).Err() }

// both times an operation through the Go client and through RESP.
func (s stopwatch) both(name string, viaGo, viaRESP func()) {
	s.time(name+"/Go", viaGo)
	s.time(name+"/RESP", viaRESP)
}

func (s stopwatch) time(name string, operation func()) {
	s.Run(name, func(b *testing.B) {
		var times []time.Duration
		for b.Loop() {
			began := time.Now()
			operation()
			times = append(times, time.Since(began))
		}
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2].Microseconds()), "median-µs")
	})
}

func (s stopwatch) do(args ...any) []any { return must(s.redis.Do(s.ctx, args...).Slice()) }

func (s stopwatch) command(args ...any) func() {
	return func() { check(s.redis.Do(s.ctx, args...).Err()) }
}

// noise returns bytes that do not compress.
func noise(n int) []byte {
	value := make([]byte, n)
	must(rand.NewChaCha8([32]byte{}).Read(value))
	return value
}

func numbered(format string, n int) []string {
	keys := make([]string, n)
	for i := range keys {
		keys[i] = fmt.Sprintf(format, i)
	}
	return keys
}

// store writes rows under one tag, and returns the last write.
func (s stopwatch) store(keys []string, opts ...cascade.WriteOption) (last cascade.Written) {
	value := noise(rowBytes)
	for chunk := range slices.Chunk(keys, shard.MaxBatchKeys) {
		ops := make([]cascade.Op, len(chunk))
		for i, key := range chunk {
			ops[i] = cascade.PutOp(key, value, opts...)
		}
		last = must(s.client.Batch(s.ctx, ops...))
	}
	return last
}

func (s stopwatch) values() {
	for _, size := range []int{1, 1 << 10, 64 << 10, 1 << 20} {
		key, value := fmt.Sprint("value", size), noise(size)
		must(s.client.Put(s.ctx, key, value))
		s.both(fmt.Sprintf("Get/%dB", size), func() { must(s.client.Get(s.ctx, key)) }, s.command("CS.GET", key))
		s.both(fmt.Sprintf("Put/%dB", size), func() { must(s.client.Put(s.ctx, key, value)) }, s.command("SET", key, value))
	}
	s.both("GetAtAgeZero", func() { must(s.client.Get(s.ctx, "value1", cascade.MaxAge(0))) }, s.command("CS.GET", "value1", "MAXAGE", 0))
	s.both("PutThenGet", func() {
		must(s.client.Put(s.ctx, "own", nil))
		must(s.client.Get(s.ctx, "own"))
	}, func() {
		check(s.redis.Set(s.ctx, "own", "", 0).Err())
		check(s.redis.Get(s.ctx, "own").Err())
	})
}

func (s stopwatch) smallWrites() {
	s.both("Delete", func() { must(s.client.Delete(s.ctx, "gone")) }, s.command("DEL", "gone"))
	s.both("Increment", func() { check(third(s.client.Increment(s.ctx, "count", 1))) }, s.command("INCR", "count"))
	version := must(s.client.Put(s.ctx, "swap", nil)).Position
	s.both("CompareAndSet",
		func() { version = must(s.client.Put(s.ctx, "swap", nil, cascade.IfVersion(version))).Position },
		func() { version = cascade.Position(s.do("CS.SET", "swap", "", "IFVERSION", int64(version))[1].(int64)) })
	s.both("FailedCondition",
		func() { _, _ = s.client.Put(s.ctx, "swap", nil, cascade.IfVersion(0)) }, s.command("SETNX", "swap", ""))
	s.both("Expire", func() { must(s.client.Expire(s.ctx, "swap", cascade.TTL(time.Hour))) }, s.command("EXPIRE", "swap", 3600))
	s.time("GetSet/RESP", s.command("GETSET", "swap", ""))
}

func third[A, B any](_ A, _ B, err error) error { return err }

func (s stopwatch) batches() {
	value := noise(rowBytes)
	for _, n := range []int{1, 10, 1000} {
		together, spread := numbered("{batch}%04d", n), numbered("spread%04d", n)
		batch, conditional := []any{"MSET"}, []any{"CS.BATCH"}
		for i, key := range together {
			must(s.client.Put(s.ctx, spread[i], value))
			batch, conditional = append(batch, key, value), append(conditional, "SET", key, value, "IFEXISTS")
		}
		s.store(together)
		s.both(fmt.Sprint("Batch/", n), func() { s.store(together) }, s.command(batch...))
		s.both(fmt.Sprint("ConditionalBatch/", n), func() { s.store(together, cascade.IfExists()) }, s.command(conditional...))
		multiGet := func(name string, keys []string) {
			s.both(fmt.Sprint(name, n), func() { must(s.client.MultiGet(s.ctx, keys)) }, func() { check(s.redis.MGet(s.ctx, keys...).Err()) })
		}
		multiGet("MultiGetOneShard/", together)
		multiGet("MultiGetAllShards/", spread)
	}
}

func (s stopwatch) scans() {
	s.store(numbered("{scan}%06d", manyRows))
	for _, n := range []int{10, 1000} {
		s.both(fmt.Sprint("Scan/", n), func() { must(s.client.Scan(s.ctx, cascade.Range{Prefix: "{scan}", Limit: n})) },
			s.command("CS.SCAN", "{scan}", "LIMIT", n))
		s.both(fmt.Sprint("ScanBackward/", n), func() { must(s.client.Scan(s.ctx, cascade.Range{Prefix: "{scan}", Limit: n, Reverse: true})) },
			s.command("CS.SCAN", "{scan}", "LIMIT", n, "REV"))
	}
	s.both(fmt.Sprint("Scan/", manyRows), func() {
		for _, err := range s.client.ScanAll(s.ctx, cascade.Range{Prefix: "{scan}"}) {
			check(err)
		}
	}, func() {
		for page := []any{"", ""}; len(page) > 0; {
			page = s.do("CS.SCAN", "{scan}", "LIMIT", 1000, "FROM", page[len(page)-2])[0].([]any)
		}
	})
}

// watch takes n changes of a tag's feed.
func (s stopwatch) watch(tag string, after cascade.Position, n int) {
	for event, err := range s.client.Watch(s.ctx, cascade.Feed{Tag: tag, After: after}) {
		check(err)
		if n -= len(event.Changes); n <= 0 {
			return
		}
	}
}

func (s stopwatch) watchRESP(tag string, after cascade.Position, n int) {
	for at := any(int64(after)); n > 0; {
		reply := s.do("CS.CHANGES", "TAG", tag, "AFTER", at)
		n, at = n-len(reply[0].([]any)), reply[2]
	}
}

func (s stopwatch) feeds() {
	before := s.store([]string{"{feed}"}).Position
	s.store(numbered("{feed}%06d", manyRows))
	s.both(fmt.Sprint("Feed/", manyRows), func() { s.watch("feed", before, manyRows) }, func() { s.watchRESP("feed", before, manyRows) })
	s.both("PutThenFeed", func() { s.watch("feed", s.store([]string{"{feed}"}).Position-1, 1) },
		func() { s.watchRESP("feed", cascade.Position(s.do("CS.SET", "{feed}", "")[1].(int64)-1), 1) })
}

func (s stopwatch) pipelines() {
	value := noise(rowBytes)
	for _, n := range []int{8, 1000} {
		keys := numbered("piped%04d", n)
		pipeline := func(verb string, more ...any) func() {
			return func() {
				pipe := s.redis.Pipeline()
				for _, key := range keys {
					pipe.Do(s.ctx, append([]any{verb, key}, more...)...)
				}
				must(pipe.Exec(s.ctx))
			}
		}
		s.both(fmt.Sprint("PutsInFlight/", n), func() {
			done := make(chan error, n)
			for _, key := range keys {
				s.client.PutAsync(key, value, func(_ cascade.Written, err error) { done <- err })
			}
			for range n {
				check(<-done)
			}
		}, pipeline("SET", value))
		s.time(fmt.Sprint("PutsInFlight/", n, "/RESP-CS.SET"), pipeline("CS.SET", value))
		s.both(fmt.Sprint("GetsInFlight/", n), func() {
			done := make(chan error, n)
			for _, key := range keys {
				s.client.GetAsync(key, func(_ cascade.Item, err error) { done <- err })
			}
			for range n {
				check(<-done)
			}
		}, pipeline("GET"))
	}
}

// removals times, on fresh rows, how long it takes until a scan finds none.
func (s stopwatch) removals() {
	for _, n := range []int{10, manyRows} {
		keys := numbered("{doomed}%06d", n)
		remove := func(name string, fill, empty func()) {
			s.Run(fmt.Sprintf(name, n), func(b *testing.B) {
				var total time.Duration
				for b.Loop() {
					fill()
					began := time.Now()
					for empty(); len(must(s.client.Scan(s.ctx, cascade.Range{Prefix: "{doomed}", Limit: 1}, cascade.MaxAge(0))).Rows) > 0; {
						time.Sleep(time.Millisecond)
					}
					total += time.Since(began)
				}
				b.ReportMetric(float64(total.Microseconds())/float64(b.N), "removal-µs")
			})
		}
		fill := func() { s.store(keys) }
		remove("DeleteTag/%d/Go", fill, func() { must(s.client.DeleteTag(s.ctx, "doomed")) })
		remove("DeleteTag/%d/RESP", fill, s.command("CS.DELTAG", "doomed"))
		remove("Expiry/%d", func() { s.store(keys, cascade.TTL(time.Millisecond)) }, func() {})
	}
}
