package state

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// filesPerCompaction is about how many files of the lowest level one compaction rewrites.
	filesPerCompaction = 6
	// Reclaim rewrites one, but they differ in size. It gets at most a share of the data.
	filesPerReclaim = 2
	reclaimShare    = 8
	// maxMisfits is how many stretches may find no room before Reclaim gives up.
	maxMisfits = 8
	// longerThanAnyKey allows for a stored key's tag, its prefix and an element's name.
	longerThanAnyKey = 4*shard.MaxKeyBytes + shard.MaxMemberBytes
)

// Needs estimates how much of the disk must stay free.
func (s *Store) Needs() volume.Needs {
	unflushed := s.flusher.unflushed.Load()
	return volume.Needs{Workspace: unflushed + s.disk.compactionBytes.Load(), Unwritten: unflushed, Reclaim: s.disk.reclaimBytes.Load()}
}

// measure notes the depth of level 0, and the room that compactions need.
func (d *disk) measure() {
	_ = d.guard(func() error {
		levels := d.db.Metrics().Levels
		var below int64
		for _, level := range levels[1:] {
			below += level.TablesSize
		}
		lowest := levels[len(levels)-1]
		fileBytes := lowest.TablesSize / max(lowest.TablesCount, 1)
		rewritten := max(d.opts.LBaseMaxBytes, filesPerCompaction*fileBytes)
		tables, err := d.db.SSTables()
		if err != nil {
			return err
		}
		d.reclaimBytes.Store(min(filesPerReclaim*fileBytes, below/reclaimShare) + cutBytes(tables[:len(tables)-1], levels[0].Sublevels))
		d.compactionBytes.Store(levels[0].TablesSize + min(below, rewritten))
		d.depth.Store(levels[0].Sublevels)
		return nil
	})
}

// cutBytes bounds the size of the upper files that one cut goes through. Each of them stays until
// its last part is rewritten, so their rows take twice their room by then.
func cutBytes(upper [][]pebble.SSTableInfo, depth int32) (total int64) {
	for _, tables := range upper {
		var all, largest int64
		for _, t := range tables {
			all, largest = all+int64(t.Size), max(largest, int64(t.Size))
		}
		total, depth = total+min(all, int64(depth)*largest), 1
	}
	return total
}

// Reclaim gives back the disk space of the rows that were deleted. Pebble alone would wait
// for more writes to push the deletes down, and a full disk takes none. It must return
// before Close is called.
//
// A compaction needs room for all that it rewrites, and a few deletes may span the whole
// store. So Reclaim first cuts their files where those of the lowest level and the large
// ones of level 0 end, and then rewrites one stretch at a time.
func (s *Store) Reclaim(ctx context.Context) error {
	if err := s.Flush(); err != nil {
		return err
	}
	if err := s.sweepElements(ctx, 0); err != nil {
		return err
	}
	return s.disk.compactDeletes(ctx, map[string]bool{})
}

// compactDeletes takes every file with deletes down to the lowest level. hiding names some that are known.
func (d *disk) compactDeletes(ctx context.Context, hiding map[string]bool) (err error) {
	d.reclaimer.Lock()
	defer d.reclaimer.Unlock()
	d.reclaiming.Store(true)
	defer d.reclaiming.Store(false)
	defer d.measure()
	pass := reclaimPass{disk: d, hiding: hiding, flushed: map[string]bool{}}
	err = d.guard(func() (err error) {
		pass.flushEnds, err = d.flushEnds()
		return err
	})
	for more := true; more && err == nil; {
		err = d.guard(func() (err error) {
			if more, err = pass.step(ctx); !more {
				err = cmp.Or(err, cmp.Or(pass.misfits...))
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	return err
}

// reclaimPass goes through the keys in order. A file that is rewritten in part takes more room
// than before, and that order leaves the fewest such files.
type reclaimPass struct {
	disk *disk
	// hiding names the files on disk that have deletes, which Pebble forgets for a while after a cut.
	hiding    map[string]bool
	flushed   map[string]bool // Those that were in level 0, whose deletes it may not have counted yet.
	flushEnds [][]byte
	// A stretch that finds no room is passed over, since a later one may make some.
	passed  []byte
	misfits []error
}

// flushEnds returns the last key of each large file of level 0, however it has been cut.
func (d *disk) flushEnds() (ends [][]byte, err error) {
	levels, err := d.db.SSTables()
	if err != nil {
		return nil, err
	}
	sizes, last := map[string]uint64{}, map[string][]byte{}
	for _, t := range levels[0] {
		name := t.BackingSSTNum.String()
		if sizes[name] += t.Size; bytes.Compare(t.Largest.UserKey, last[name]) > 0 {
			last[name] = t.Largest.UserKey
		}
	}
	for name, size := range sizes {
		if size >= minPartBytes/4 { // It may be compressed.
			ends = append(ends, last[name])
		}
	}
	return ends, nil
}

// step makes some cuts or one compaction, and reports whether there may be more to make.
func (p *reclaimPass) step(ctx context.Context) (bool, error) {
	d := p.disk
	levels, err := d.db.SSTables()
	if err != nil {
		return false, err
	}
	upper, ends := levels[:len(levels)-1], slices.Clone(p.flushEnds)
	for _, t := range levels[len(levels)-1] {
		ends = append(ends, t.Largest.UserKey)
	}
	slices.SortFunc(ends, bytes.Compare)
	next := p.next(upper)
	if next == nil {
		return false, nil
	}
	at, _ := slices.BinarySearchFunc(ends, next, bytes.Compare)
	cuts := cutsAt(ends[max(at-1, 0):min(at+1, len(ends))], upper)
	for _, cut := range cuts {
		if err := d.db.Excise(ctx, pebble.KeyRange{Start: cut, End: successor(cut)}); err != nil {
			return false, d.fail(err)
		}
	}
	if len(cuts) > 0 {
		return true, nil
	}
	// This takes the file that holds the key in each level into the level below.
	if err = d.db.Compact(ctx, next, successor(next), false); volume.NoRoom(err) && at < len(ends) && len(p.misfits) < maxMisfits {
		p.passed, p.misfits, err = ends[at], append(p.misfits, err), nil
	}
	return true, err
}

// next returns a key of the stretch to rewrite, or nil. Those with deletes make room, and so come first.
func (p *reclaimPass) next(upper [][]pebble.SSTableInfo) []byte {
	var deleting, flushed [][]byte
	for level, tables := range upper {
		for _, t := range tables {
			switch name, first := t.BackingSSTNum.String(), t.Smallest.UserKey; {
			case bytes.Compare(first, p.passed) <= 0:
			case t.TableStats.NumDeletions > 0 || p.hiding[name]:
				p.hiding[name], deleting = true, append(deleting, first)
			case level == 0 || p.flushed[name]:
				p.flushed[name], flushed = true, append(flushed, first)
			}
		}
	}
	for _, keys := range [...][][]byte{deleting, flushed} {
		if len(keys) > 0 {
			return slices.MinFunc(keys, bytes.Compare)
		}
	}
	return nil
}

// cutsAt returns a cut for each of these ends of files that an upper file crosses.
func cutsAt(ends [][]byte, upper [][]pebble.SSTableInfo) (cuts [][]byte) {
	for _, end := range ends {
		// No stored key is this long, so the cut removes none.
		cut := slices.Concat(end, make([]byte, longerThanAnyKey))
		crosses := func(t pebble.SSTableInfo) bool {
			return bytes.Compare(t.Smallest.UserKey, cut) < 0 && bytes.Compare(successor(cut), t.Largest.UserKey) < 0
		}
		// A file that ends in a range may end at an earlier cut.
		if len(end) < longerThanAnyKey && slices.ContainsFunc(upper, func(tables []pebble.SSTableInfo) bool { return slices.ContainsFunc(tables, crosses) }) {
			cuts = append(cuts, cut)
		}
	}
	return cuts
}

func successor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// compactionEnded notes whether compactions lack room. One that does has changed nothing.
func (d *disk) compactionEnded(err error) {
	if volume.NoRoom(err) {
		d.crampedUntil.Store(int64(clock.Now().Add(jitter(crampedRest))))
	} else if err == nil {
		d.crampedUntil.Store(0)
	}
}

// cramped reports that the last compaction found no room.
func (d *disk) cramped() bool { return d.crampedUntil.Load() != 0 }

// restIfCramped keeps Pebble from repeating such a compaction without a pause. Reclaim has its own pauses.
func (d *disk) restIfCramped() {
	for d.crampedUntil.Load() > int64(clock.Now()) && !d.reclaiming.Load() && d.err() == nil {
		time.Sleep(compactionPoll)
	}
}
