package state

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
)

// uncompactedFS holds every compaction up until it is released.
type uncompactedFS struct {
	vfs.FS
	released chan struct{}
}

func (fs uncompactedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == volume.Compaction {
		<-fs.released
	}
	return fs.FS.Create(name, category)
}

func gapKey(i int) string { return fmt.Sprintf("{t}%07d", i) }

// storeWithGap has a row on each side of some that were deleted so that no flush made a range. No compaction drops them.
func storeWithGap(t testing.TB, rows int) *Store {
	fs := uncompactedFS{vfs.NewMem(), make(chan struct{})}
	s, err := Open(Options{FS: fs, Dir: testDir})
	check(t, err)
	t.Cleanup(func() {
		close(fs.released)
		check(t, s.Close())
	})
	for i := range rows + 2 {
		write(t, s, 0, put(gapKey(i), "v"))
	}
	check(t, s.Flush())
	const stride = longRun - 1
	for _, everyStride := range []bool{false, true} {
		for i := 1; i <= rows; i++ {
			if (i%stride == 0) == everyStride {
				write(t, s, 0, shard.Effect{Kind: shard.Delete, Key: []byte(gapKey(i))})
			}
			if i == rows || everyStride && i%(stride*stride) == 0 {
				check(t, s.Flush())
			}
		}
	}
	return s
}

func TestAScanHasALongGapBridged(t *testing.T) {
	const rows = 8 * longGap
	for _, r := range []shard.Range{{From: []byte(gapKey(0))}, {From: []byte(gapKey(rows + 1)), Reverse: true}} {
		s := storeWithGap(t, rows)
		r.Prefix, r.Limit = []byte("{t}"), 20
		if _, _, err := s.Scan(0, r, nil, &Arena{Brief: true}); !errors.Is(err, ErrOnDisk) {
			t.Fatalf("a brief scan across the gap gave %v", err)
		}
		for deadline, brief := time.Now().Add(time.Minute), false; ; brief = true {
			page, _, err := s.Scan(0, r, nil, &Arena{Brief: brief})
			if err == nil && len(page) != 1 || time.Now().After(deadline) {
				t.Fatalf("got %s and %v", describe(page...), err)
			} else if err == nil && brief {
				break
			}
		}
		if got := countStored(t, s, 0, rowSection); got != 2 {
			t.Errorf("%d rows are left, want 2", got)
		}
	}
}

func TestAGapThatHasGainedARowIsNotBridged(t *testing.T) {
	s := storeWithGap(t, 100)
	gap := keySpan{appendRowKey(nil, 0, []byte(gapKey(1))), appendRowKey(nil, 0, []byte(gapKey(100)))}
	write(t, s, 0, put(gapKey(50), "new"))
	for range 2 { // The row is in a table, and then in a file.
		check(t, s.bridge(gap))
		check(t, s.Flush())
	}
	if got := countStored(t, s, 0, rowSection); got != 3 {
		t.Errorf("%d rows are left, want 3", got)
	}
}

func BenchmarkPageBehindScatteredDeletes(b *testing.B) {
	s, arena := storeWithGap(b, 300_000), new(Arena)
	scan := func() {
		arena.Reset()
		_, _, err := s.Scan(0, shard.Range{Prefix: []byte("{t}"), From: []byte(gapKey(0)), Limit: 20}, nil, arena)
		check(b, err)
	}
	began := time.Now()
	scan()
	first := time.Since(began)
	time.Sleep(time.Second)
	for b.Loop() {
		scan()
	}
	b.ReportMetric(float64(first.Milliseconds()), "first-ms")
}
