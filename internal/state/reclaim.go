package state

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/volume"
)

const (
	// crampedRest is about how long after a compaction found no room the next one starts.
	crampedRest = 2 * time.Second
	// filesPerCompaction is about how many files of the lowest level one compaction rewrites.
	filesPerCompaction = 6
)

// Workspace estimates the free disk that the next flush and the next compaction need.
func (s *Store) Workspace() int64 { return s.flusher.unflushed.Load() + s.disk.compactionBytes.Load() }

// measure notes the depth of level 0, and the size of the largest compaction that may be due.
func (d *disk) measure() {
	_ = d.guard(func() error {
		levels := d.db.Metrics().Levels
		var below int64
		for _, level := range levels[1:] {
			below += level.TablesSize
		}
		lowest := levels[len(levels)-1]
		rewritten := max(d.opts.LBaseMaxBytes, filesPerCompaction*lowest.TablesSize/max(lowest.TablesCount, 1))
		d.compactionBytes.Store(levels[0].TablesSize + min(below, rewritten))
		d.depth.Store(levels[0].Sublevels)
		return nil
	})
}

// Reclaim gives back the disk space of the rows that were deleted. Pebble alone would wait
// for more writes to push the deletes down, and a full disk takes none. Reclaim moves one
// file at a time, so it needs only the Workspace. It must return before Close is called.
func (s *Store) Reclaim(ctx context.Context) error {
	d := s.disk
	d.reclaiming.Store(true)
	defer d.reclaiming.Store(false)
	if err := s.Flush(); err != nil {
		return err
	}
	for {
		d.measure()
		var key []byte
		err := d.guard(func() (err error) {
			if key, err = d.nextToPush(); key == nil {
				return err
			}
			// This takes the file that holds the key in each level into the level below.
			return d.db.Compact(ctx, key, slices.Concat(key, []byte{0}), false)
		})
		if err != nil || key == nil {
			return err
		}
	}
}

// nextToPush returns a key of the lowest file that may hide rows beneath it, or nil.
func (d *disk) nextToPush() ([]byte, error) {
	levels, err := d.db.SSTables()
	if err != nil {
		return nil, err
	}
	for level, tables := range slices.Backward(levels[:len(levels)-1]) {
		hides := func(t pebble.SSTableInfo) bool { return level == 0 || t.TableStats.NumDeletions > 0 }
		if i := slices.IndexFunc(tables, hides); i >= 0 {
			return tables[i].Smallest.UserKey, nil
		}
	}
	return nil, nil
}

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
