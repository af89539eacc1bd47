package wal

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

const testKeep = 15 * time.Minute

// keptLog is a log that has taken several budgets' worth, and keeps them all.
type keptLog struct {
	*owner
	fs *vfs.MemFS
	m  model
}

func withKeptLog(t *testing.T, test func(*testing.T, *keptLog)) {
	synctest.Test(t, func(t *testing.T) {
		l := &keptLog{owner: newOwner(t), fs: vfs.NewCrashableMem()}
		l.keep = testKeep
		l.open(l.fs, modelBudget)
		defer func() { _ = l.Close() }()
		l.m.extend(l.Log, 1, 100) // Its only entry is soon retired.
		l.setDurable(1, 1)
		l.grow()
		l.wantWhole()
		test(t, l)
	})
}

func (l *keptLog) grow() {
	l.churn(&l.m)
	l.awaitBudget()
	synctest.Wait()
}

func (l *keptLog) reopen() {
	must(l.t, l.Close())
	l.fs = powerLoss(l.fs)
	l.open(l.fs, modelBudget)
	synctest.Wait()
}

func (l *keptLog) base() shard.Position { return l.Extent(0).Base.Position }

func (l *keptLog) wantWhole() {
	l.t.Helper()
	if l.expect(l.m); l.base() != 0 || l.Extent(1).Base.Position != 0 {
		l.t.Fatalf("the log holds only %v", l.snapshot())
	}
}

// wantOnlyTheBudget checks that no retired file is left.
func (l *keptLog) wantOnlyTheBudget() {
	l.t.Helper()
	synctest.Wait()
	l.expect(l.m)
	if segments, catalogs := l.files(segmentSuffix), l.files(catalogSuffix); len(segments) != len(l.store.list()) || len(catalogs) > 0 || l.base() == 0 {
		l.t.Fatalf("the log starts after %d, and has the files %v and %v", l.base(), segments, catalogs)
	}
}

func (l *keptLog) files(suffix string) []string {
	names, err := l.fs.List(testDir)
	must(l.t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func TestTheLogReachesBackForItsTime(t *testing.T) {
	withKeptLog(t, func(t *testing.T, l *keptLog) {
		time.Sleep(testKeep - time.Minute)
		earlier := l.m[0].end()
		l.grow()
		l.reopen()
		l.wantWhole()
		time.Sleep(2 * time.Minute)
		if l.expect(l.m); l.base() < earlier-20 || l.base() > earlier {
			t.Fatalf("the log starts after %d, where the entries up to %d are too old", l.base(), earlier)
		}
		time.Sleep(testKeep)
		l.wantOnlyTheBudget()
	})
}

func TestALongLogGivesWayBeforeTheDiskIsFull(t *testing.T) {
	withKeptLog(t, func(t *testing.T, l *keptLog) {
		const reserve, room = 1 << 30, 100 << 10
		l.Fit(reserve+retiredShare*room, reserve)
		synctest.Wait()
		retired := l.store.listRetired()
		if bytes := (l.store.list()[0].first - retired[0].first) * sectorBytes; bytes > room || bytes < room/2 {
			t.Fatalf("%d bytes are retired, with room for %d", bytes, room)
		}
		l.expect(l.m)
		l.Hold(0, 0, time.Hour)
		l.Fit(reserve, reserve)
		l.wantOnlyTheBudget()
	})
}

func TestAHoldKeepsRetiredEntriesPastTheirTime(t *testing.T) {
	withKeptLog(t, func(t *testing.T, l *keptLog) {
		l.Hold(0, 50, 2*testKeep)
		time.Sleep(2*testKeep - time.Second)
		if l.expect(l.m); l.base() == 0 || l.base() > 50 {
			t.Fatalf("the log starts after %d, and is held after 50", l.base())
		}
		time.Sleep(2 * time.Second)
		l.wantOnlyTheBudget()
	})
}

func TestForgetErasesRetiredSegments(t *testing.T) {
	withKeptLog(t, func(t *testing.T, l *keptLog) {
		seal, err := l.Seal(t.Context())
		must(t, err)
		sealed := l.m[0].end()
		l.grow()
		if first := l.FirstAfter(0, seal); first != sealed+1 {
			t.Errorf("the first entry after the seal is said to be %d, and is %d", first, sealed+1)
		}
		l.Hold(0, 0, time.Hour)
		must(t, l.Forget(t.Context(), seal))
		l.reopen()
		if first, _ := parseSegmentName(l.files(segmentSuffix)[0]); first.address() != address(seal) || l.base() != sealed {
			t.Errorf("the files start at %d and the log after %d, and the seal was at %d and %d", first.address(), l.base(), seal, sealed)
		}
	})
}

func TestRetiredEntriesOfAnotherHistoryDoNotComeBack(t *testing.T) {
	withKeptLog(t, func(_ *testing.T, l *keptLog) {
		other := l.shards[0].Base
		other.Hash++
		l.Reset(0, other)
		l.m[0] = story{base: other, committed: other.Position}
		l.reopen()
		l.expect(l.m)
	})
}

func TestRetiredEntriesDoNotHideALostState(t *testing.T) { // T7
	withKeptLog(t, func(t *testing.T, l *keptLog) {
		l.setDurable(0, 0)
		l.reopen()
		if l.base() == 0 {
			t.Error("the log seems to continue an empty state")
		}
	})
}

func TestDamageToRetiredFilesOnlyShortensTheLog(t *testing.T) {
	flip := func(offset int64) func(*keptLog, string) {
		return func(l *keptLog, path string) {
			f, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(l.t, err)
			defer f.Close()
			info, err := f.Stat()
			must(l.t, err)
			b, at := make([]byte, 1), (info.Size()+offset)%info.Size()
			_, err = f.ReadAt(b, at)
			must(l.t, err)
			_, err = f.WriteAt([]byte{^b[0]}, at)
			must(l.t, errors.Join(err, f.Sync()))
		}
	}
	remove := func(l *keptLog, path string) { must(l.t, l.fs.Remove(path)) }
	for name, c := range map[string]struct {
		suffix string
		harm   func(*keptLog, string)
	}{
		"a sector": {segmentSuffix, flip(2 * sectorBytes)}, "no segment": {segmentSuffix, remove},
		"a table's length": {catalogSuffix, flip(3)}, "a table": {catalogSuffix, flip(10)}, "a block": {catalogSuffix, flip(-1)},
		"no catalog": {catalogSuffix, remove},
	} {
		t.Run(name, func(t *testing.T) {
			withKeptLog(t, func(t *testing.T, l *keptLog) {
				must(t, l.Close())
				c.harm(l, l.fs.PathJoin(testDir, l.files(c.suffix)[5]))
				l.open(l.fs, modelBudget)
				if _, err := l.Read(0, 1, l.m[0].end(), 1<<30); !errors.Is(err, replica.ErrTrimmed) {
					t.Fatalf("a read across the damage gave %v", err)
				}
				if l.expect(l.m); l.base() == 0 || l.base() > 50 || l.store.metDamage.Load() {
					t.Errorf("the log starts after %d", l.base())
				}
				time.Sleep(testKeep + time.Second)
				l.wantOnlyTheBudget()
			})
		})
	}
}

func TestOpenReadsNoRetiredFile(t *testing.T) {
	withKeptLog(t, func(t *testing.T, l *keptLog) {
		must(t, l.Close())
		first := l.files(segmentSuffix)[len(l.store.listRetired())]
		opened := make(chan struct{})
		var err error
		l.Log, err = Open(l.options(openWatcher{l.fs, func(name string) {
			if strings.HasSuffix(name, catalogSuffix) || strings.HasSuffix(name, segmentSuffix) && name < first {
				<-opened // An Open that waited for this would leave every goroutine blocked, which fails the test.
			}
		}}, modelBudget))
		must(t, err)
		close(opened)
		synctest.Wait()
		l.wantWhole()
	})
}

func TestPreparedRetiredEntriesNeedNoFile(t *testing.T) {
	withKeptLog(t, func(t *testing.T, l *keptLog) {
		must(t, l.Close())
		var opens atomic.Int64
		l.open(openWatcher{l.fs, func(string) { opens.Add(1) }}, modelBudget)
		for after := shard.Position(0); after < l.m[0].end(); {
			to := l.Prepare(0, after, l.m[0].end(), 5000)
			if synctest.Wait(); to == after {
				continue
			}
			before := opens.Load()
			from := max(after, 1)
			entries, err := l.Read(0, from, to, 1<<30)
			must(t, err)
			if got := (story{base: l.m[0].at(from - 1), entries: entries}); !got.within(l.m[0]) || got.end() != to || opens.Load() != before {
				t.Fatalf("a read of %d..%d gave %v, and opened %d files", from, to, got, opens.Load()-before)
			}
			after = to
		}
	})
}

// openWatcher tells of the files that are opened.
type openWatcher struct {
	vfs.FS
	opening func(name string)
}

func (w openWatcher) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	w.opening(w.PathBase(path))
	return w.FS.Open(path, opts...)
}

func (w openWatcher) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	w.opening(w.PathBase(path))
	return w.FS.OpenReadWrite(path, category, opts...)
}

// BenchmarkLongLog opens logs of 0.26, 1.3 and 2.8 GB, whose state holds everything, and then reads the oldest part as a parent does.
func BenchmarkLongLog(b *testing.B) {
	for _, entries := range []int{750_000, 3_800_000, 8_000_000} {
		b.Run(fmt.Sprint(entries, " entries"), func(b *testing.B) {
			read := new(atomic.Int64)
			opts := Options{FS: countingFS{vfs.Default, read}, Dir: b.TempDir(), Keep: time.Hour, Durable: func(shard.ID) shard.Position { return 1 << 50 }}
			l := openOnDisk(b, opts)
			for range entries / 10_000 {
				feed(l, 10_000)
				for l.SyncAndWait(); l.store.overBudget(); l.chores.send() {
					time.Sleep(time.Millisecond)
				}
			}
			must(b, l.Close())
			var opening, listing time.Duration
			read.Store(0)
			for b.Loop() {
				began := time.Now()
				l, err := Open(opts)
				must(b, err)
				for opening += time.Since(began); l.Extent(0).Base.Position != 0; {
					time.Sleep(time.Millisecond)
				}
				listing += time.Since(began)
				must(b, l.Close())
			}
			b.ReportMetric(float64(opening.Milliseconds())/float64(b.N), "ms-to-open")
			b.ReportMetric(float64(listing.Milliseconds())/float64(b.N), "ms-until-whole")
			b.ReportMetric(float64(read.Load())/float64(b.N)/1e6, "MB-read")

			before := liveHeap()
			for l = openOnDisk(b, opts); l.Extent(0).Base.Position != 0; {
				time.Sleep(time.Millisecond)
			}
			b.ReportMetric(float64(liveHeap()-before)/1e6, "MB-of-heap")
			const turns, each = 20, 100
			began := time.Now()
			for i := range shard.Position(turns * sliceShards) {
				from := i/sliceShards*each + 1
				_, err := l.Read(shard.ID(i%sliceShards), from, from+each-1, 1<<20)
				must(b, err)
			}
			b.ReportMetric(float64(time.Since(began).Nanoseconds())/(turns*sliceShards*each), "ns/oldest-entry")
		})
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
