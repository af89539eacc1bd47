package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// Each benchmark here runs one large job on a cluster of real processes, beside a
// bystander that writes and reads one key. Run them with -benchtime 1x.

const (
	largeRows   = 400_000
	largeShards = 4
	deviceDelay = time.Millisecond
	loadFor     = 5 * time.Second
)

type largeCluster struct {
	*devcluster.Cluster
	*cascade.Client
	t testing.TB
}

func startLarge(t testing.TB, shards int, memory int64) *largeCluster {
	c := &largeCluster{t: t}
	c.Cluster = devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards, Memory: memory, Faults: true})
	var err error
	c.Client, err = cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	c.check(err)
	t.Cleanup(func() { c.Close() })
	return c
}

func (c *largeCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// rowKey scatters neighbouring numbers over the rows of one tag, and so over its blocks.
func rowKey(tag, i int) string { return fmt.Sprintf("{%d}%08x", tag, uint32(i)*2654435761) }

func filler() []byte { return []byte(rand.Text() + rand.Text() + rand.Text() + rand.Text()) }

// load writes rows in batches, each under the next of some tags, and repeats those that are shed.
func (c *largeCluster) load(rows, tags int, op func(key string, i int) cascade.Op) {
	const batch = 1000
	for first := 0; first < rows; first += batch {
		ops := make([]cascade.Op, batch)
		for i := range ops {
			ops[i] = op(rowKey(first/batch%tags, first+i), first+i)
		}
		for c.t.Context().Err() == nil {
			if _, err := c.Batch(c.t.Context(), ops...); err == nil {
				break
			}
		}
	}
}

func loadedKey(i int) string { return rowKey(i/1000%largeShards, i) }

func putFiller(key string, _ int) cascade.Op { return cascade.PutOp(key, filler()) }

// chill empties every cache, and delays the device from then on.
func (c *largeCluster) chill(delay time.Duration) {
	for _, n := range c.Cluster.Nodes {
		n.Terminate()
		c.check(n.Restart())
		devclustertest.WaitReady(c.t, c.Cluster)
	}
	for _, n := range c.Cluster.Nodes {
		c.check(n.SetFaults(fault.Rules{ReadDelay: delay}))
	}
}

// cpu returns the processor time of all the nodes. It is zero without /proc.
func (c *largeCluster) cpu() (total time.Duration) {
	for _, n := range c.Cluster.Nodes {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID()))
		if fields := strings.Fields(string(stat)); len(fields) > 14 {
			for _, field := range fields[13:15] {
				ticks, _ := strconv.Atoi(field)
				total += time.Duration(ticks) * 10 * time.Millisecond
			}
		}
	}
	return total
}

func (c *largeCluster) epochs() (sum int) {
	for id := range cascade.ShardID(c.Shards()) {
		at, err := c.Locate(c.t.Context(), id)
		c.check(err)
		sum += int(at.Epoch)
	}
	return sum
}

// latencies are those of requests that succeeded.
type latencies struct {
	mu     sync.Mutex
	all    []time.Duration
	failed int
}

func (l *latencies) note(began time.Time, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.failed++
	} else {
		l.all = append(l.all, time.Since(began))
	}
}

func (l *latencies) report(b *testing.B, name string) {
	b.ReportMetric(float64(l.failed), name+"-failed")
	if slices.Sort(l.all); len(l.all) > 0 {
		for unit, percent := range map[string]int{"-p50-ms": 50, "-p99-ms": 99, "-max-ms": 100} {
			b.ReportMetric(l.all[(len(l.all)-1)*percent/100].Seconds()*1000, name+unit)
		}
	}
}

// measure runs a job, and reports its cost and what the bystander saw.
func (c *largeCluster) measure(b *testing.B, job func()) {
	const key = "0" // In the shard of the first tag.
	other, err := cascade.Dial(b.Context(), c.Addr(), cascade.Options{})
	c.check(err)
	defer other.Close()
	visit := func() error {
		_, err := other.Put(b.Context(), key, nil)
		if err == nil {
			_, err = other.Get(b.Context(), key)
		}
		return err
	}
	c.check(visit())
	var others latencies
	var bystander sync.WaitGroup
	var done atomic.Bool
	epochs, cpu := c.epochs(), c.cpu()
	bystander.Go(func() {
		for ; !done.Load(); time.Sleep(2 * time.Millisecond) {
			began := time.Now()
			others.note(began, visit())
		}
	})
	b.ResetTimer()
	job()
	b.StopTimer()
	done.Store(true)
	bystander.Wait()
	b.ReportMetric((c.cpu() - cpu).Seconds(), "cpu-s")
	b.ReportMetric(float64(c.epochs()-epochs), "new-epochs")
	others.report(b, "others")
}

// offer starts writes at a rate, whether or not the earlier ones have ended.
func (c *largeCluster) offer(b *testing.B, rate int, lasting time.Duration, op func(i int) cascade.Op) {
	var writes latencies
	var open sync.WaitGroup
	began := time.Now()
	for i := range rate * int(lasting/time.Second) {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		open.Add(1)
		c.BatchAsync(func(_ cascade.Written, err error) { writes.note(due, err); open.Done() }, op(i))
	}
	open.Wait()
	b.ReportMetric(float64(len(writes.all))/time.Since(began).Seconds(), "writes/s")
	writes.report(b, "writes")
}

// startCold returns a cluster whose rows are many times its block cache.
func startCold(b *testing.B, op func(key string, i int) cascade.Op) *largeCluster {
	c := startLarge(b, largeShards, 160<<20)
	c.load(largeRows, largeShards, op)
	c.chill(deviceDelay)
	return c
}

func BenchmarkColdConditionalWrites(b *testing.B) {
	c := startCold(b, putFiller)
	c.measure(b, func() {
		c.offer(b, 20_000, loadFor, func(i int) cascade.Op {
			return cascade.PutOp(loadedKey(i*7919%largeRows), []byte("v"), cascade.IfExists())
		})
	})
}

func BenchmarkColdDelete(b *testing.B) {
	c := startCold(b, putFiller)
	ops := make([]cascade.Op, 1000)
	for i := range ops {
		ops[i] = cascade.DeleteOp(loadedKey(i))
	}
	c.measure(b, func() {
		if _, err := c.Batch(b.Context(), ops...); err != nil {
			b.Log(err)
		}
	})
}

func BenchmarkColdWrites(b *testing.B) {
	for name, opts := range map[string][]cascade.WriteOption{"plain": nil, "ttl": {cascade.TTL(time.Hour)}} {
		b.Run(name, func(b *testing.B) {
			op := func(key string, _ int) cascade.Op { return cascade.PutOp(key, filler(), opts...) }
			c := startCold(b, op)
			c.measure(b, func() {
				c.offer(b, 4200, 8*loadFor, func(i int) cascade.Op { return op(loadedKey(i*7919%largeRows), i) })
			})
		})
	}
}

// measureExpiry lasts from a time until no key is left under the first tags, or for a minute.
func (c *largeCluster) measureExpiry(b *testing.B, at time.Time, tags int, prefix string) {
	if time.Until(at) < 0 {
		b.Fatal("the keys were due before they were loaded")
	}
	time.Sleep(time.Until(at))
	c.measure(b, func() {
		for tag := 0; tag < tags && time.Since(at) < time.Minute; time.Sleep(100 * time.Millisecond) {
			page, err := c.Scan(b.Context(), cascade.Range{Prefix: fmt.Sprintf("{%d}%s", tag, prefix), Limit: 1, Reverse: true})
			if err == nil && len(page.Rows) == 0 {
				tag++
			}
		}
	})
}

func BenchmarkColdExpiry(b *testing.B) {
	at := time.Now().Add(30 * time.Second)
	c := startCold(b, func(key string, i int) cascade.Op {
		if !strings.ContainsAny(key[3:4], "0123") { // A quarter of the keys expire, in no order.
			return putFiller(key, i)
		}
		return cascade.PutOp(key[:3]+"x"+key[3:], filler(), cascade.ExpiresAt(at.Add(time.Duration(i%500)*time.Millisecond)))
	})
	c.measureExpiry(b, at, largeShards, "x")
}

func BenchmarkExpiryInMemory(b *testing.B) {
	c, at := startLarge(b, 1, 4<<30), time.Now().Add(15*time.Second)
	c.load(1_000_000, 1, func(key string, _ int) cascade.Op { return cascade.PutOp(key, nil, cascade.ExpiresAt(at)) })
	c.measureExpiry(b, at, 1, "")
}

func BenchmarkScanPastDeletedRows(b *testing.B) {
	c := startLarge(b, 1, 4<<30)
	c.load(1_000_000, 1, func(key string, _ int) cascade.Op {
		return cascade.PutOp(key, nil, cascade.ExpiresAt(time.UnixMilli(1)))
	})
	c.measure(b, func() {
		for range 20 {
			_, err := c.Scan(b.Context(), cascade.Range{Prefix: "{0}", Limit: 20})
			c.check(err)
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func BenchmarkTagWatchers(b *testing.B) {
	const watchers, rate = 20_000, 4200
	c := startLarge(b, 86, 0)
	ctx, cancel := context.WithCancel(b.Context())
	var watching sync.WaitGroup
	var events, ended atomic.Int64
	for tag := range watchers {
		watching.Go(func() {
			for _, err := range c.Watch(ctx, cascade.Feed{Tag: strconv.Itoa(tag)}) {
				if err == nil {
					events.Add(1)
				} else if ctx.Err() == nil {
					ended.Add(1)
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	c.measure(b, func() {
		// One write in ten is watched.
		c.offer(b, rate, loadFor, func(i int) cascade.Op { return cascade.PutOp(rowKey(i*7919%(10*watchers), i), nil) })
	})
	time.Sleep(time.Second)
	cancel()
	watching.Wait()
	b.ReportMetric(float64(events.Load()), "events")
	b.ReportMetric(float64(ended.Load()), "watches-failed")
}
