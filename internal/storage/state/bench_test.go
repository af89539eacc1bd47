package state

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/shard"
)

// One node of the slice.
const (
	benchShards     = 86
	benchKeys       = 1_000_000
	benchValueBytes = 200
	writesPerSecond = 4200
	inboxRows       = 20
)

// zipf returns a source of ranks below n. The standard one needs a skew above 1.
func zipf(n int, skew float64) func() int {
	sums := make([]float64, n)
	total := 0.0
	for i := range sums {
		total += math.Pow(float64(i+1), -skew)
		sums[i] = total
	}
	return func() int {
		i, _ := slices.BinarySearch(sums, rand.Float64()*total)
		return i
	}
}

func plainKey(rank int) []byte { return fmt.Appendf(nil, "key:%010d", uint32(rank)*2654435761) }

func inboxPrefix(user int) []byte { return fmt.Appendf(nil, "{u%d}:inbox:", user) }

func inboxKey(row int) []byte { return fmt.Appendf(inboxPrefix(row/inboxRows), "%08d", row%inboxRows) }

// benchNode is a store, with a log for it.
type benchNode struct {
	*Store
	b      *testing.B
	points [benchShards]shard.Point
	writes int
}

// draft prepares n puts outside the Go heap, where they do not pace the collector.
func (n *benchNode) draft(count int, key func(i int) []byte) []byte {
	log, err := unix.Mmap(-1, 0, count*(benchValueBytes+128), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	check(n.b, err)
	n.b.Cleanup(func() { check(n.b, unix.Munmap(log)) })
	out, value, random := log[:0], make([]byte, benchValueBytes), rand.NewChaCha8([32]byte{})
	for i := range count {
		_, _ = random.Read(value[:benchValueBytes/2])
		k := key(i)
		id := shard.Of(k, benchShards)
		e := nextEntry(n.points[id], shard.LogTime((n.writes+i)*1000/writesPerSecond), shard.Effect{Kind: shard.Put, Key: k, Value: value})
		n.points[id] = e.Point
		out = appendBytes(binary.AppendUvarint(out, uint64(id)), e.Bytes())
	}
	return out
}

// apply applies a drafted log one entry a call, and returns the time spent in Apply.
func (n *benchNode) apply(log []byte) (inApply time.Duration) {
	entries := make([]shard.Entry, 1)
	for r := (reader{rest: log}); len(r.rest) > 0; {
		id := shard.ID(r.number())
		entries[0], _ = shard.ParseEntry(r.bytes())
		start := time.Now()
		err := n.Apply(id, entries)
		inApply += time.Since(start)
		if n.writes++; err == nil {
			err = n.keepPace()
		}
		if err != nil {
			n.b.Fatal(err)
		}
	}
	return inApply
}

func (n *benchNode) settle() {
	check(n.b, n.Flush())
	for n.disk.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// keepPace flushes when a node at the slice's rate would have. A benchmark that
// outran its flushes would absorb more overwrites than that node does.
func (n *benchNode) keepPace() error {
	const writesPerFlush = writesPerSecond * int(maxFlushDelay*3/4/time.Second)
	if n.writes%writesPerFlush == 0 || n.flusher.unflushed.Load() >= n.flusher.threshold.Load() {
		return n.Flush()
	}
	return nil
}

func loadedNode(b *testing.B, key func(int) []byte) *benchNode {
	s, err := Open(Options{Dir: b.TempDir()})
	check(b, err)
	b.Cleanup(func() { check(b, s.Close()) })
	n := &benchNode{Store: s, b: b}
	n.apply(n.draft(benchKeys, key))
	n.settle()
	return n
}

func cpuTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	check(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApply reports the process's CPU a write, with flushes, compactions
// and collections. Eight minutes of the slice is -benchtime 2000000x.
func BenchmarkApply(b *testing.B) {
	for _, skew := range []float64{0.99, 0.8} {
		b.Run(fmt.Sprint("zipf", skew), func(b *testing.B) {
			n := loadedNode(b, plainKey)
			rank := zipf(benchKeys, skew)
			log := n.draft(b.N, func(int) []byte {
				drawn := rank()
				return plainKey(drawn)
			})
			runtime.GC()
			b.ReportAllocs()
			b.ResetTimer()
			start := cpuTime(b)
			inApply := n.apply(log)
			n.settle()
			b.StopTimer()
			b.ReportMetric(float64(cpuTime(b)-start)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(inApply)/float64(b.N), "apply-ns/op")
			var heap runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&heap)
			b.ReportMetric(float64(heap.HeapAlloc>>20), "flushed-heap-MiB")
		})
	}
}

// timeReads reads Zipf-drawn keys of a node that has taken 20 s of writes.
func timeReads(b *testing.B, n *benchNode, written, wanted func() []byte, read func(shard.ID, [][]byte, []shard.Row, *Arena) ([]shard.Row, error)) {
	n.apply(n.draft(20*writesPerSecond, func(int) []byte { return written() }))
	keys := make([][]byte, 2*b.N) // The first half warms the caches.
	for i := range keys {
		keys[i] = wanted()
	}
	var arena Arena
	var rows []shard.Row
	b.ReportAllocs()
	for i := range keys {
		if i == b.N {
			b.ResetTimer()
		}
		arena.Reset()
		var err error
		if rows, err = read(shard.Of(keys[i], benchShards), keys[i:i+1], rows[:0], &arena); err != nil || !rows[0].Exists() {
			b.Fatalf("%s: %v", keys[i], err)
		}
	}
	b.StopTimer()
}

func BenchmarkGet(b *testing.B) {
	n := loadedNode(b, plainKey)
	rank := zipf(benchKeys, 0.99)
	key := func() []byte { return plainKey(rank()) }
	timeReads(b, n, key, key, func(id shard.ID, keys [][]byte, rows []shard.Row, arena *Arena) ([]shard.Row, error) {
		rows, _, err := n.Get(id, keys, rows, arena)
		return rows, err
	})
}

func BenchmarkReverseScan(b *testing.B) {
	n := loadedNode(b, inboxKey)
	writer, reader := zipf(benchKeys/inboxRows, 0.8), zipf(benchKeys/inboxRows, 0.99)
	newest := inboxRows
	written := func() []byte { newest++; return fmt.Appendf(inboxPrefix(writer()), "%08d", newest) }
	wanted := func() []byte { return inboxPrefix(reader()) }
	timeReads(b, n, written, wanted, func(id shard.ID, keys [][]byte, rows []shard.Row, arena *Arena) ([]shard.Row, error) {
		rows, _, err := n.Scan(id, shard.Range{Prefix: keys[0], Limit: inboxRows, Reverse: true}, rows, arena)
		return rows, err
	})
}

// BenchmarkUncachedScan reads pages of all users alike from the files, three of which
// are flushes that have not been compacted.
func BenchmarkUncachedScan(b *testing.B) {
	const users = benchKeys / inboxRows
	n := loadedNode(b, inboxKey)
	check(b, n.disk.db.Compact(b.Context(), nil, []byte{0xff}, false))
	newest := inboxRows
	written := func() []byte { newest++; return fmt.Appendf(inboxPrefix(rand.N(users)), "%08d", newest) }
	for range minCompactAt - 1 {
		n.apply(n.draft(users/4, func(int) []byte { return written() }))
		n.settle()
	}
	wanted := func() []byte { return inboxPrefix(rand.N(users)) }
	timeReads(b, n, written, wanted, func(id shard.ID, keys [][]byte, rows []shard.Row, arena *Arena) ([]shard.Row, error) {
		from := append(slices.Clip(keys[0]), 0xff) // Only a first page is cached.
		rows, _, err := n.Scan(id, shard.Range{Prefix: keys[0], From: from, Limit: inboxRows, Reverse: true}, rows, arena)
		return rows, err
	})
}

// BenchmarkPageBehindDeletes reads a page that no cache has, behind deletes that are flushed and not compacted.
func BenchmarkPageBehindDeletes(b *testing.B) {
	const deleted = 300_000
	s, err := Open(Options{Dir: b.TempDir()})
	check(b, err)
	defer s.Close()
	write(b, s, 0, listEffects(shard.Put, deleted+inboxRows)...)
	check(b, s.Flush())
	defer s.disk.db.NewSnapshot().Close()
	write(b, s, 0, listEffects(shard.Delete, deleted)...)
	check(b, s.Flush())
	for b.Loop() {
		rows, _, err := s.Scan(0, shard.Range{Prefix: []byte("{t}"), From: []byte("{t}"), Limit: inboxRows}, nil, new(Arena))
		if check(b, err); len(rows) != inboxRows {
			b.Fatalf("got %d rows", len(rows))
		}
	}
}
