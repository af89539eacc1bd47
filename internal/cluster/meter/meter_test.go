package meter

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func get(id shard.ID, key string) *wire.Request {
	return &wire.Request{Verb: wire.Get, Shard: id, Keys: [][]byte{[]byte(key)}}
}

// near allows a tenth, which is over seven standard deviations wherever it is used.
func near[T uint64 | time.Duration](got, want T) bool {
	return math.Abs(float64(got)-float64(want)) <= float64(want)/10
}

func TestEveryLatencyFallsBetweenItsBucketsBounds(t *testing.T) {
	for d := time.Duration(0); d < Bound(buckets-1); d += 1 + d/100 {
		if i := bucketOf(d); d >= Bound(i) || i > 0 && d < Bound(i-1) {
			t.Fatalf("%v is in bucket %d, which ends at %v", d, i, Bound(i))
		}
	}
	if bucketOf(-time.Second) != 0 || bucketOf(math.MaxInt64) != buckets-1 {
		t.Fatal("extreme latencies are not in the end buckets")
	}
}

func TestQuantilesOfMergedHistograms(t *testing.T) {
	var halves [2]Latencies
	for i := range 1000 {
		halves[i/500].add(time.Duration(i)*time.Millisecond, 1)
	}
	var all Histogram
	all.Add(halves[0].Histogram().Since(make(Histogram, buckets)))
	all.Add(halves[1].Histogram())
	if p50, p99 := all.Quantile(0.5), all.Quantile(0.99); !near(p50, 500*time.Millisecond) || !near(p99, 990*time.Millisecond) {
		t.Fatalf("p50 %v, p99 %v", p50, p99)
	}
}

func TestSampleFindsRatesAndTheHotKey(t *testing.T) {
	m, start := New(4), clock.Now()
	m.Traffic(start, Usage{CPU: time.Second})
	const rounds = 400_000
	hot := get(1, "hot")
	for i := range rounds {
		// Strictly periodic, which would fool a sample of every nth read: once in a
		// single frame, and once without call ids on a coarse clock.
		hot.Call += ReadSample
		m.Read(hot, start)
		m.Read(get(3, fmt.Sprint(i)), start.Add(time.Duration(i)*-time.Microsecond))
		m.Wrote(3, 1, clock.Now().Sub(start))
	}
	got := m.Traffic(start.Add(2*time.Second), Usage{CPU: 3 * time.Second})
	if got.Period != 2*time.Second || got.CPU != 2*time.Second || fmt.Sprint(got.Shards, got.Writes) != fmt.Sprint("[1 3] [0 ", rounds, "]") {
		t.Fatalf("got %+v", got)
	}
	if !near(got.Reads[0], rounds) || !near(got.Reads[1], rounds) || !near(Histogram(got.ReadLatency).Count(), 2*rounds) {
		t.Errorf("reads %v, want about %d each", got.Reads, rounds)
	}
	if len(got.HotKeys) != 1 || string(got.HotKeys[0].Key) != "hot" || !near(got.HotKeys[0].Reads, rounds) {
		t.Errorf("hot keys %+v", got.HotKeys)
	}
}

func TestViewersShareAWindowAndKeysAreIgnoredWithoutOne(t *testing.T) {
	m, now := New(1), clock.Now()
	m.sampleRead(get(0, "k"), 1, now, now)
	if first := m.Traffic(now, Usage{}); first.Period != 0 || m.hot.slots != nil {
		t.Fatalf("before any viewer: %+v", first)
	}
	m.Traffic(now.Add(3*time.Second), Usage{})
	if again := m.Traffic(now.Add(3*time.Second+minPeriod/2), Usage{}); again.Period != 3*time.Second {
		t.Fatalf("a second viewer got a period of %v", again.Period)
	}
	late := now.Add(time.Hour)
	if m.sampleRead(get(0, "k"), 1, late, late); m.hot.slots != nil || m.Traffic(late, Usage{}).Period != 0 {
		t.Fatal("the meter went on for a viewer that had left")
	}
}

func TestHotKeysStayBounded(t *testing.T) {
	var h hotKeys
	for i := range 100_000 {
		h.add(wire.HotKey{Key: fmt.Appendf(nil, "%01000d", i/3), Reads: 1})
	}
	if keys := h.take(); len(keys) != reportedKeys || len(keys[0].Key) != maxKeyBytes {
		t.Fatalf("%d keys", len(keys))
	}
}

func TestEveryKeyOfAMergedRequestCounts(t *testing.T) {
	const keys, requests = 1000, 5
	m, now := New(1), clock.Now()
	m.Traffic(now, Usage{})
	read, write := get(0, "read"), &wire.Request{Verb: wire.Change}
	read.Keys, write.Write.Ops = slices.Repeat(read.Keys, keys), slices.Repeat([]shard.Op{{Key: []byte("written")}}, keys)
	for range requests {
		read.Call++
		m.Read(read, now)
		m.Settled(m.Writing(write, now), shard.Outcome{Results: make([]int64, keys)}.Pack(), nil)
	}
	got := m.Traffic(now.Add(time.Second), Usage{})
	if len(got.Reads) != 1 || !near(got.Reads[0], keys*requests) || len(got.HotKeys) != 2 {
		t.Fatalf("got %+v", got)
	}
	for _, hot := range got.HotKeys {
		if !near(hot.Reads+hot.Writes, keys*requests) || hot.Samples < 50 {
			t.Errorf("got %+v", hot)
		}
	}
}

func TestKeysThatShareASlotOrABeginningAreToldApart(t *testing.T) {
	long := strings.Repeat("k", maxKeyBytes)
	for _, pair := range [][2]string{{"hot", "user:58"}, {long + "a", long + "b"}} {
		var h hotKeys
		for i := range 200 {
			h.add(wire.HotKey{Key: []byte(pair[i%2]), Reads: 1})
		}
		keys := h.take()
		if len(keys) != 2 || keys[1].Reads != 100 || string(keys[0].Key) == string(keys[1].Key) && keys[0].Whole == keys[1].Whole {
			t.Errorf("%q gave %+v", pair, keys)
		}
	}
}

// trailOf applies the first n of a log with an entry every 100 ms, in batches, each
// entry being delay late at least.
func trailOf(n, batch int, delay time.Duration) wire.Trail {
	var trails Trails
	var entries []shard.Entry
	var last shard.Point
	for i := range n {
		e := shard.Draft{Epoch: 1, Time: shard.LogTime(100 * i)}.After(last)
		if last, entries = e.Point, append(entries, e); len(entries) == batch {
			trails.Applied(0, entries, func() time.Time { return time.UnixMilli(int64(100 * i)).Add(delay) })
			entries = nil
		}
	}
	return wire.Trail{Applied: last.Position, Marks: trails.Of(0)}
}

func TestLag(t *testing.T) {
	primary := trailOf(100, 1, 0) // Its last mark is entry 91, at 9 s.
	for name, c := range map[string]struct {
		own  wire.Trail
		now  time.Duration
		want *Lag
	}{
		"steady":                {trailOf(100, 1, 30*time.Millisecond), 10 * time.Second, &Lag{Time: 30 * time.Millisecond}},
		"batched":               {trailOf(100, 4, 0), 10 * time.Second, &Lag{Time: 100 * time.Millisecond}},
		"stuck":                 {trailOf(75, 1, 0), 10 * time.Second, &Lag{Time: 2 * time.Second, Growing: true}},
		"next mark on its way":  {trailOf(90, 1, 30*time.Millisecond), 9010 * time.Millisecond, &Lag{Time: 30 * time.Millisecond}},
		"ahead of the answer":   {trailOf(120, 1, time.Millisecond), 12 * time.Second, &Lag{Time: time.Millisecond}},
		"clock behind":          {trailOf(100, 1, -time.Second), 9 * time.Second, &Lag{}},
		"idle":                  {trailOf(100, 1, time.Millisecond), time.Minute, nil},
		"filled by a snapshot":  {wire.Trail{Applied: 100}, 10 * time.Second, nil},
		"replayed at a restart": {trailOf(100, 1, time.Hour), time.Hour + 10*time.Second, nil},
	} {
		if got := LagOf(c.own, primary, wire.Micros(c.now.Microseconds())); fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
	if len(primary.Marks) != keptMarks {
		t.Errorf("%d marks are kept", len(primary.Marks))
	}
}

func TestReadDoesNotAllocate(t *testing.T) {
	m, now, req := New(1), clock.Now(), get(0, "key")
	m.Traffic(now, Usage{})
	if n := testing.AllocsPerRun(100, func() { m.sampleRead(req, 1, now, now) }); n != 0 {
		t.Fatalf("%v allocations for a sampled read", n)
	}
}

// BenchmarkRead is the whole cost that the meter adds to a read. With -cpu N, one
// core's cost is N times the figure.
func BenchmarkRead(b *testing.B) {
	requests := make([]*wire.Request, 1024)
	for i := range requests {
		requests[i] = get(shard.ID(i%86), fmt.Sprintf("{user:%d}:profile", i))
	}
	for _, watched := range []bool{false, true} {
		b.Run(fmt.Sprint("watched=", watched), func(b *testing.B) {
			m, now := New(86), clock.Now()
			if watched {
				m.Traffic(now, Usage{})
			}
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for i := rand.Uint(); pb.Next(); i++ {
					m.Read(requests[i%1024], now-shard.Instant(i%(1<<20)))
				}
			})
		})
	}
}
