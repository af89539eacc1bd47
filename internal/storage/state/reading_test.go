package state

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

var readingSeeds = flag.Uint64("reading.seeds", 4, "how many seeds compare direct reads with Pebble's")

// twinDisk changes a disk at random, and reads it both directly and through Pebble.
type twinDisk struct {
	*rand.Rand
	t  *testing.T
	fs *vfs.MemFS
	s  *Store
}

const twinShards, twinTags, twinRows = 3, 12, 400

func newTwinDisk(t *testing.T, seed uint64) *twinDisk {
	w := &twinDisk{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, fs: vfs.NewMem()}
	var err error
	w.s, err = Open(Options{FS: w.fs, Dir: testDir, Memory: 64 << 20})
	check(t, err)
	t.Cleanup(func() { _ = w.s.Close() }) // It fails after damage.
	d := w.s.disk
	d.opts.Levels[0].BlockSize, d.opts.Levels[0].IndexBlockSize = 200<<w.IntN(5), 200<<w.IntN(4) // Only flushes use these.
	d.residency.budget = []int64{0, 40 << 10, 1 << 30}[seed%3]
	if seed%4 == 0 {
		d.catalog.spareHandles.Store(2)
	}
	return w
}

func (w *twinDisk) userKey(tag, row int) []byte {
	if tag == 0 {
		return fmt.Append(nil, row)
	}
	return fmt.Appendf(nil, "{%d}%03d%s", tag, row/4, []string{"", "\x00", "a", "\xff"}[row%4])
}

func (w *twinDisk) storedKey() []byte {
	id, tag, row := shard.ID(w.IntN(twinShards)), w.IntN(twinTags), w.IntN(twinRows)
	if w.IntN(4) == 0 {
		return elementSection.appendKey(nil, id, shard.AppendElementKey(nil, w.userKey(tag, 0), w.userKey(1, row)))
	}
	return appendRowKey(nil, id, w.userKey(tag, row))
}

func (w *twinDisk) span() keySpan {
	a, b := w.storedKey(), w.storedKey()
	if w.IntN(3) > 0 { // A short one.
		b = prefixEnd(a[:len(a)-w.IntN(2)])
	}
	if bytes.Compare(a, b) > 0 {
		a, b = b, a
	}
	return keySpan{a, successor(b)}
}

func (w *twinDisk) value() []byte {
	value := make([]byte, w.IntN(150))
	if w.IntN(400) == 0 {
		value = make([]byte, w.IntN(3*maxOwnBlockBytes))
	}
	for i := range len(value) * w.IntN(2) {
		value[i] = byte(w.Uint32())
	}
	return value
}

func (w *twinDisk) flush() {
	for range 1 + w.IntN(30) {
		tag, first, stride := w.IntN(twinTags), w.IntN(twinRows/2), 1+w.IntN(2)
		kind := []shard.EffectKind{shard.Put, shard.Put, shard.Delete, shard.PutElement, shard.DeleteElement}[w.IntN(5)]
		var effects []shard.Effect
		if tag != 0 && w.IntN(15) == 0 {
			effects = append(effects, shard.Effect{Kind: shard.DeleteTag, Key: fmt.Append(nil, tag)})
		}
		for row, end := first, first+w.IntN(twinRows); row < end; row += stride {
			e := shard.Effect{Kind: kind, Key: w.userKey(tag, row)}
			if kind.OfElements() {
				e.Key = shard.AppendElementKey(nil, w.userKey(tag, 0), w.userKey(1, row))
			}
			if kind == shard.Put || kind == shard.PutElement {
				e.Value = w.value()
			}
			effects = append(effects, e)
		}
		write(w.t, w.s, shard.ID(w.IntN(twinShards)), effects...)
	}
	check(w.t, w.s.Flush())
}

func (w *twinDisk) change() {
	t, d := w.t, w.s.disk
	switch span := w.span(); w.IntN(12) {
	case 0:
		check(t, d.db.Compact(t.Context(), span.low, span.high, false))
	case 1:
		check(t, w.s.Reclaim(t.Context()))
	case 2:
		id := shard.ID(w.IntN(twinShards))
		write(t, w.s, id) // Its applied point may have been cut out.
		snap, err := w.s.Snapshot(id)
		check(t, err)
		install(t, snap, w.s, id)
		check(t, snap.Close())
	case 3: // With this, as with an install of an earlier release, a file keeps several versions of a key.
		old := d.db.NewSnapshot()
		t.Cleanup(func() { check(t, old.Close()) })
	case 4:
		check(t, errors.Join(d.db.Excise(t.Context(), pebble.KeyRange{Start: span.low, End: span.high}), d.relist()))
	case 5:
		file := d.stage()
		file.deleteRange(span.low, span.high)
		check(t, d.ingest(nil, file))
	default:
		w.flush()
	}
}

// query is a get if its range has no end.
type query struct {
	bounds  keySpan
	run     []byte
	reverse bool
	limit   int
}

func (w *twinDisk) query() query {
	q := query{bounds: w.span(), reverse: w.IntN(2) == 0, limit: 1 << w.IntN(10)}
	switch key := q.bounds.low; w.IntN(8) {
	case 0:
	case 1:
		if s, tag, own, _ := splitStoredKey(key); len(storedRun(key)) > 0 {
			q.run, key = storedRun(key), key[:tagKeyBytes(tag)]
			if s == elementSection {
				key = slices.Concat(key, s.runOf(own))
			}
			q.bounds = []keySpan{{key, prefixEnd(key)}, {key, q.bounds.low}, {q.bounds.low, prefixEnd(key)}}[w.IntN(3)]
		}
	default:
		q.bounds.high = nil
	}
	return q
}

func (w *twinDisk) throughPebble(q query) (pairs []byte) {
	it, err := w.s.disk.iterate(q.bounds.low, q.bounds.high)
	check(w.t, err)
	defer func() { check(w.t, it.finish(nil)) }()
	if q.bounds.high == nil {
		if it.SeekPrefixGE(q.bounds.low) {
			return bytes.Clone(it.Value())
		}
		return absentRow
	}
	first, next := it.First, it.Next
	if q.reverse {
		first, next = it.Last, it.Prev
	}
	for ok := first(); ok && q.limit > 0; ok, q.limit = next(), q.limit-1 {
		pairs = appendPair(pairs, it.Key(), it.Value())
	}
	return pairs
}

func (w *twinDisk) directly(q query, pinned *fileSet) (pairs []byte, err error) {
	g, err := w.s.disk.read(pinned, search{reverse: q.reverse && q.bounds.high != nil, mayWait: true})
	check(w.t, err)
	if q.bounds.high == nil {
		stored, err := g.storedRow(q.bounds.low)
		return bytes.Clone(stored), g.finish(err)
	}
	g.narrowTo(q.run)
	g.bounds = q.bounds
	for ok := g.first(); ok && q.limit > 0; ok, q.limit = g.next(), q.limit-1 {
		pairs = appendPair(pairs, g.key(), g.value())
	}
	return pairs, g.finish(nil)
}

// compare reads through Pebble, and then, after meanwhile, directly from the files of that moment.
func (w *twinDisk) compare(damaged bool, meanwhile func()) {
	queries, answers := make([]query, 200), make([][]byte, 200)
	for i := range queries {
		queries[i] = w.query()
		answers[i] = w.throughPebble(queries[i])
	}
	pinned, err := w.s.disk.acquire(nil)
	check(w.t, err)
	defer pinned.release()
	meanwhile()
	for i, q := range queries {
		got, err := w.directly(q, pinned)
		if reported := damaged && errors.Is(err, ErrDamaged); !reported && (err != nil || !bytes.Equal(got, answers[i])) {
			w.t.Fatalf("%q to %q, reverse %v: got %v and\n%.500q, want\n%.500q", q.bounds.low, q.bounds.high, q.reverse, err, got, answers[i])
		}
	}
}

func (w *twinDisk) damage() {
	for _, name := range files(w.t, w.fs, sortedSuffix) {
		f, err := w.fs.OpenReadWrite(w.fs.PathJoin(testDir, name), vfs.WriteCategoryUnspecified)
		check(w.t, err)
		if info, err := f.Stat(); err == nil && info.Size() > 0 {
			_, err = f.WriteAt([]byte{byte(w.Uint32())}, w.Int64N(info.Size()))
			check(w.t, err)
		}
		check(w.t, f.Close())
	}
}

func TestDirectReadsMatchPebble(t *testing.T) {
	for seed := range *readingSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newTwinDisk(t, seed)
			for range 40 {
				w.compare(false, w.change)
			}
			w.compare(true, w.damage)
		})
	}
}

// settledDevice returns a store whose rows lie in the lowest level, and whose memory for indexes is divided.
func settledDevice(t *testing.T, rows int, budget int64) (*Store, *watchedDevice) {
	d := new(watchedDevice)
	s := openSpacious(t, d.fs())
	s.disk.residency.budget = budget
	for i := range rows {
		write(t, s, 0, put(string(listKey(2*i)), strings.Repeat("v", 200)))
	}
	check(t, s.Reclaim(t.Context()))
	eventually(t, "Pebble is at rest", func() bool {
		m := s.disk.db.Metrics()
		return m.Compact.NumInProgress == 0 && m.Table.PendingStatsCollectionCount == 0
	})
	s.disk.residency.begun.Store(true)
	s.disk.allot()
	return s, d
}

func TestReadsCostOneBlockMoreWithoutMemoryForTheIndex(t *testing.T) {
	t.Parallel()
	const rows = 5000
	for _, c := range []struct{ budget, present, absent int64 }{{1 << 20, 1, 0}, {0, 2, 2}} {
		s, d := settledDevice(t, rows, c.budget)
		for odd, want := range []int64{c.present, c.absent} {
			d.reads.Store(0)
			for i := range rows {
				if row, err := s.Lookup(0, listKey(2*i+odd)); err != nil || row.Exists() != (odd == 0) {
					t.Fatalf("got %s and %v", describe(row), err)
				}
			}
			if got := (d.reads.Load() + rows/2) / rows; got != want {
				t.Errorf("with %d bytes, a get made %d reads, want %d", c.budget, got, want)
			}
		}
	}
}

// Earlier releases held a snapshot of Pebble during an install. A compaction then kept erased rows beside their range.
func TestARangeHidesOnlyTheOlderRowsOfItsOwnFile(t *testing.T) {
	t.Parallel()
	s := openSpacious(t, nil)
	write(t, s, 0, listEffects(shard.Put, 2*fewRows)...)
	check(t, s.Flush())
	defer s.disk.db.NewSnapshot().Close()
	write(t, s, 0, shard.Effect{Kind: shard.DeleteTag, Key: []byte("t")}, put(string(listKey(3)), "new"))
	check(t, s.Reclaim(t.Context()))
	check(t, s.disk.relist())
	rows, _, err := s.Scan(0, shard.Range{Prefix: []byte("{t}"), Limit: 9}, nil, new(Arena))
	check(t, err)
	erased, err := s.Lookup(0, listKey(4))
	if check(t, err); len(rows) != 1 || string(rows[0].Value) != "new" || erased.Exists() {
		t.Errorf("a scan gave %s, and a get %s", describe(rows...), describe(erased))
	}
}
