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
	// crampedRest is about how long after a compaction found no room the next one starts.
	crampedRest = 2 * time.Second
	// filesPerCompaction is about how many files of the lowest level one compaction rewrites.
	filesPerCompaction = 6
	// Reclaim rewrites one, but they differ in size. It gets at most a share of the data.
	filesPerReclaim = 2
	reclaimShare    = 8
	// longerThanAnyKey allows for a stored key's tag, its prefix and an element's name.
	longerThanAnyKey = 4 * shard.MaxKeyBytes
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
		d.reclaimBytes.Store(min(filesPerReclaim*fileBytes, below/reclaimShare))
		d.compactionBytes.Store(levels[0].TablesSize + min(below, rewritten))
		d.depth.Store(levels[0].Sublevels)
		return nil
	})
}

// Reclaim gives back the disk space of the rows that were deleted. Pebble alone would wait
// for more writes to push the deletes down, and a full disk takes none. It must return
// before Close is called.
//
// A compaction needs room for all that it rewrites, and a few deletes may span the whole
// store. So Reclaim first cuts their files where those of the lowest level end, and then
// rewrites one of these at a time.
func (s *Store) Reclaim(ctx context.Context) error {
	if err := s.Flush(); err != nil {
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
	for more := true; more && err == nil; {
		err = d.guard(func() (err error) {
			more, err = d.reclaimStep(ctx, hiding)
			return cmp.Or(err, ctx.Err())
		})
	}
	return err
}

// reclaimStep makes some cuts or one compaction, and reports whether there was any to make.
// hiding names the files on disk that have deletes, which Pebble forgets for a while after a cut.
func (d *disk) reclaimStep(ctx context.Context, hiding map[string]bool) (bool, error) {
	levels, err := d.db.SSTables()
	if err != nil {
		return false, err
	}
	upper, lowest := levels[:len(levels)-1], levels[len(levels)-1]
	var next []byte
	var cuts [][]byte
	for level, tables := range upper {
		for _, t := range tables {
			if name := t.BackingSSTNum.String(); level == 0 || t.TableStats.NumDeletions > 0 || hiding[name] {
				hiding[name], next = true, t.Smallest.UserKey
				cuts = append(cuts, cutsAround(next, upper, lowest)...)
			}
		}
	}
	slices.SortFunc(cuts, bytes.Compare)
	for _, cut := range slices.CompactFunc(cuts, bytes.Equal) {
		if err := d.db.Excise(ctx, pebble.KeyRange{Start: cut, End: successor(cut)}); err != nil {
			return false, d.fail(err)
		}
	}
	if len(cuts) > 0 || next == nil {
		return next != nil, nil
	}
	// This takes the file that holds the key in each level into the level below.
	return true, d.db.Compact(ctx, next, successor(next), false)
}

// cutsAround returns the ends of the lowest level's files on either side of a key, if an
// upper file crosses them.
func cutsAround(key []byte, upper [][]pebble.SSTableInfo, lowest []pebble.SSTableInfo) (cuts [][]byte) {
	at, _ := slices.BinarySearchFunc(lowest, key, func(t pebble.SSTableInfo, key []byte) int { return bytes.Compare(t.Largest.UserKey, key) })
	for _, t := range lowest[max(at-1, 0):min(at+1, len(lowest))] {
		// No stored key is this long, so the cut removes none.
		cut := slices.Concat(t.Largest.UserKey, make([]byte, longerThanAnyKey))
		crosses := func(t pebble.SSTableInfo) bool {
			return bytes.Compare(t.Smallest.UserKey, cut) < 0 && bytes.Compare(successor(cut), t.Largest.UserKey) < 0
		}
		if slices.ContainsFunc(upper, func(tables []pebble.SSTableInfo) bool { return slices.ContainsFunc(tables, crosses) }) {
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

// restIfCramped keeps Pebble from repeating such a compaction without a pause.
func (d *disk) restIfCramped() {
	for d.crampedUntil.Load() > int64(clock.Now()) && d.err() == nil {
		time.Sleep(compactionPoll)
	}
}
