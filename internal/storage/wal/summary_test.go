package wal

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

const summaryBudget = 4 << 20 // Segments of 128 KiB.

// longLog has many summaries, and a state that holds all but the last entries.
type longLog struct {
	*owner
	model         model
	end           sectorNumber
	closed, unlit image
}

func newLongLog(t tester, entries int) *longLog {
	v, fs := &longLog{owner: newOwner(t)}, vfs.NewCrashableMem()
	v.summaryBytes = 64 << 10
	v.open(fs, summaryBudget)
	for i := range entries {
		v.model.extend(v.Log, shard.ID(i%testShards), 4000)
		if v.sync(); i%20 == 0 { // Each orderly stop adds a summary, however late the keeper is.
			must(t, v.Close())
			v.open(fs, summaryBudget)
		}
		if i < entries-10 {
			v.setDurable(shard.ID(i%testShards), v.model[i%testShards].end()+1)
		}
	}
	v.end, v.unlit = address(v.End()).sector(), imageOf(t, powerLoss(fs))
	must(t, v.Close())
	v.closed = imageOf(t, fs)
	return v
}

func (files image) summaries() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !strings.HasSuffix(name, summarySuffix) })
}

// countingFS adds up the bytes that are read.
type countingFS struct {
	vfs.FS
	bytes *atomic.Int64
}

type countingFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (fs countingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return countingFile{f, fs.bytes}, err
}

func (fs countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return countingFile{f, fs.bytes}, err
}

func (f countingFile) count(n int, err error) (int, error) { f.bytes.Add(int64(n)); return n, err }
func (f countingFile) Read(p []byte) (int, error)          { return f.count(f.File.Read(p)) }
func (f countingFile) ReadAt(p []byte, at int64) (int, error) {
	return f.count(f.File.ReadAt(p, at))
}

func TestAStartAfterAPowerLossReadsLittleOfALongLog(t *testing.T) {
	v := newLongLog(t, 800)
	fs := countingFS{v.unlit.mount(t), new(atomic.Int64)}
	v.open(fs, summaryBudget)
	defer v.Close()
	if read, all := fs.bytes.Load(), int64(v.end)*sectorBytes; read > all/6 {
		t.Errorf("it read %d bytes of %d", read, all)
	}
	v.expect(v.model)
}

func TestAHarmedSummaryCostsNoEntry(t *testing.T) {
	v := newLongLog(t, 100)
	for _, name := range v.closed.summaries() {
		for _, harm := range []func(image){
			func(files image) { delete(files, name) },
			func(files image) { files[name] = files[name][:len(files[name])/2] },
			func(files image) { files[name][len(files[name])-1] ^= 1 },
			func(files image) { files[name] = files[files.summaries()[1]] },
		} {
			files := v.closed.clone()
			harm(files)
			v.open(files.mount(t), summaryBudget).expect(v.model)
			must(t, v.Close())
		}
	}
}

// A read would first take memory for the entry's whole size.
func TestASummaryWithAnEntryBeyondItsEndIsIgnored(t *testing.T) {
	for size, sound := range map[int]bool{100: true, 101: false, -1: false} {
		s := summary{from: 1, to: 200, shards: []shardSummary{{slots: []slot{{1, placeAt(100, size)}}}}}
		if (decodeSummary(s.encode()) != nil) != sound {
			t.Errorf("with an entry of %d bytes, it was taken: %t", size, !sound)
		}
	}
}

func TestAStartChecksWhatOnlyTheLogHolds(t *testing.T) {
	v := newLongLog(t, 100)
	_, b := v.closed.sector(v.end - 40)
	b[99] ^= 1
	v.open(v.closed.mount(t), summaryBudget)
	defer v.Close()
	if len(v.repairs) != 1 {
		t.Errorf("got the repairs %v, want one", v.repairs)
	}
}

func TestAStartMissesNoSegment(t *testing.T) {
	v := newLongLog(t, 100)
	delete(v.closed, v.closed.segments()[1])
	v.open(v.closed.mount(t), summaryBudget)
	defer v.Close()
	if got := v.snapshot(); len(v.repairs) != 1 || !v.matches(got, v.model) {
		t.Errorf("got %v after the repairs %v, want one that leaves the ends of %v", got, v.repairs, v.model)
	}
}

func TestDamageThatAStartSkipsIsRepairedOnceItIsRead(t *testing.T) {
	v := newLongLog(t, 100)
	_, b := v.closed.sector(1)
	b[99] ^= 1
	fs := v.closed.mount(t)
	v.open(fs, summaryBudget)
	if _, err := v.Read(0, 1, 1, 1); !errors.Is(err, ErrDamaged) || len(v.repairs) > 0 {
		t.Fatalf("got %v after the repairs %v, want ErrDamaged and none", err, v.repairs)
	}
	must(t, v.Close())
	v.open(fs, summaryBudget)
	defer v.Close()
	if got := v.snapshot(); len(v.repairs) != 1 || !v.matches(got, v.model) {
		t.Errorf("got %v after the repairs %v, want one that leaves the ends of %v", got, v.repairs, v.model)
	}
}

// A release without summaries leaves them alone, even if the segments have been put back and it writes others.
func TestASummaryOfAnotherHistoryIsIgnored(t *testing.T) {
	v := newLongLog(t, 100)
	goOn := func(size int) (model, image) {
		fs, m := v.closed.mount(t), v.model
		v.open(fs, summaryBudget)
		m.extend(v.Log, 0, size)
		must(t, v.Close())
		return m, imageOf(t, fs)
	}
	for id, s := range v.model {
		v.setDurable(shard.ID(id), s.end()+1)
	}
	_, abandoned := goOn(2000)
	want, files := goOn(3000)
	for _, name := range files.summaries() {
		delete(files, name)
	}
	for _, name := range abandoned.summaries() {
		files[name] = abandoned[name]
	}
	v.open(files.mount(t), summaryBudget).expect(want)
	must(t, v.Close())
}

// A restore that stops half way can put back the head and its copy, and leave the segments.
func TestAnOldMarkOfAnOrderlyStopHidesNoEntry(t *testing.T) {
	v := newLongLog(t, 100)
	fs := v.closed.mount(t)
	v.open(fs, summaryBudget)
	v.model.extend(v.Log, 0, 2000)
	must(t, v.Close())
	files := imageOf(t, fs)
	files[HeadName], files[closedName] = v.closed[HeadName], v.closed[closedName]
	v.open(files.mount(t), summaryBudget).expect(v.model)
	must(t, v.Close())
}

func BenchmarkOpenBesideAState(b *testing.B) {
	const entries = 750_000
	for name, unflushed := range map[string]int{"all": entries, "a sixth": entries / 6, "none": 0} {
		b.Run(name+" unflushed", func(b *testing.B) {
			read := new(atomic.Int64)
			for b.Loop() {
				b.StopTimer()
				opts := filledLog(b, entries)
				opts.FS, opts.Durable = countingFS{vfs.Default, read}, func(shard.ID) shard.Position { return shard.Position((entries-unflushed)/sliceShards + 1) }
				b.StartTimer()
				openOnDisk(b, opts)
			}
			b.ReportMetric(float64(read.Load())/float64(b.N)/1e6, "MB-read")
		})
	}
}
