package wal

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	sliceShards = 86
	valueBytes  = 280 // Makes an entry of about 300 bytes.
)

// feed appends n entries to the shards in turn, as a follower does.
func feed(l *Log, n int) {
	for i := range n {
		id := shard.ID(i % sliceShards)
		e := entryAfter(l.Extent(id).Last, 1, valueBytes)
		l.Append(id, []shard.Entry{e})
		l.Commit(id, e.Position)
	}
}

func openOnDisk(b *testing.B, opts Options) *Log {
	l, err := Open(opts)
	must(b, err)
	b.Cleanup(func() { l.Close() })
	return l
}

func timeEach(b *testing.B, f func()) {
	var times []time.Duration
	for b.Loop() {
		began := time.Now()
		f()
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
}

func BenchmarkAppendAndSync(b *testing.B) {
	marks := make(chan replica.Mark, 1024)
	l := openOnDisk(b, Options{Dir: b.TempDir(), Synced: func(m replica.Mark) { marks <- m }})
	timeEach(b, func() {
		feed(l, 1)
		end := l.End()
		for l.Sync(); <-marks < end; {
			continue
		}
	})
}

// BenchmarkFileLayouts times a 4 KiB write and its sync in the kinds of file
// that a segment could be.
func BenchmarkFileLayouts(b *testing.B) {
	const sectors, batch = 8 * maxSegmentBytes / sectorBytes, 8
	for _, layout := range []string{"growing", "sparse", "filled", "filled-two-syncs"} {
		b.Run(layout, func(b *testing.B) {
			f, err := vfs.Default.Create(filepath.Join(b.TempDir(), "file"), vfs.WriteCategoryUnspecified)
			must(b, err)
			defer f.Close()
			g, n, syncs := segment{file: f}, sectorNumber(0), 1
			switch layout {
			case "sparse":
				must(b, g.erase(sectors-1, sectors))
			case "filled-two-syncs":
				syncs = 2
				fallthrough
			case "filled":
				must(b, g.erase(0, sectors))
			}
			must(b, f.Sync())
			timeEach(b, func() {
				for range syncs {
					must(b, g.erase(n%sectors, n%sectors+batch))
					must(b, f.SyncData())
					n += batch
				}
			})
		})
	}
}

// BenchmarkAppend includes making the entry, and the writer's and keeper's work.
func BenchmarkAppend(b *testing.B) {
	l := openOnDisk(b, Options{Dir: b.TempDir(), Durable: func(shard.ID) shard.Position { return 1 << 50 }})
	b.ResetTimer()
	feed(l, b.N)
	must(b, l.Close())
}

func filledLog(b *testing.B, entries int) Options {
	opts := Options{Dir: b.TempDir()}
	l := openOnDisk(b, opts)
	feed(l, entries)
	must(b, l.Close())
	return opts
}

func BenchmarkCatchUp(b *testing.B) {
	const each = 1000
	l := openOnDisk(b, filledLog(b, each*sliceShards))
	b.SetBytes(each * 300)
	for i := 0; b.Loop(); i++ {
		_, err := l.Read(shard.ID(i%sliceShards), 1, each, 1<<20)
		must(b, err)
	}
}

func BenchmarkOpenFullLog(b *testing.B) {
	opts := filledLog(b, 750_000)
	for b.Loop() {
		l, err := Open(opts)
		must(b, err)
		must(b, l.Close())
	}
}
