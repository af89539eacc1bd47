package wal

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// A segment that a trim has taken out of the budget is retired: no start, repair or promise depends on it any more.
// Its file stays for Options.Keep, so that a follower or a feed that was away finds its entries. A catalog says where
// they lie, in place of the index in memory. So a start and the memory cost about the same however long the log is,
// and whatever goes wrong with retired entries only shortens the log. See journal/log-by-time.md.

const (
	// Retired segments take at most one part in retiredShare of what is free beyond the disk's reserve. So they are gone before it is full.
	retiredShare = 8
	// A hold lets them take heldFactor times as much.
	heldFactor = 2
)

// retention decides how long retired segments stay.
type retention struct {
	room    atomic.Int64 // In bytes.
	changed signal

	// mu is held across I/O that needs no room on the disk, and is taken before Log.mu.
	mu       sync.Mutex
	catalogs []*catalog // Oldest first.
	unread   []*catalog // Those that Open has found, until their tables are read.
}

// oldest returns the point that the shard's entries follow, the retired ones included.
func (x *index) oldest() shard.Point {
	if len(x.retired) > 0 {
		return x.retired[0].base
	}
	return x.Base
}

// runOf returns the run that has a position, which is above oldest and at most Base.
func (x *index) runOf(position shard.Position) run {
	return x.retired[sort.Search(len(x.retired), func(i int) bool { return x.retired[i].last >= position })]
}

// dropRuns forgets the retired runs up to the last that is unwanted.
func (x *index) dropRuns(unwanted func(run) bool) {
	for i, r := range slices.Backward(x.retired) {
		if unwanted(r) {
			x.retired = slices.Delete(x.retired, 0, i+1)
			return
		}
	}
}

// writeCatalog saves where the entries lie that some trims will take out of the index, and returns its rows in
// the same order. It returns none if the segments up to a sector are not worth keeping.
func (l *Log) writeCatalog(trims []clearance, upTo sectorNumber) ([]row, error) {
	last, _ := l.store.find(upTo - 1)
	if len(trims) == 0 || l.opts.Keep == 0 || l.retention.room.Load() == 0 || l.forgets(upTo-1) {
		return nil, nil
	}
	info, err := last.file.Stat()
	if err != nil || l.outlived(info.ModTime()) {
		return nil, err
	}
	var end address // An entry that was copied forward may not be in a file yet.
	for _, t := range trims {
		for _, p := range t.trimmed {
			end = max(end, p.end())
		}
	}
	if err := l.awaitSync(end); err != nil {
		return nil, err
	}
	l.catalogNumber++
	c := &catalog{first: l.store.list()[0].first, number: l.catalogNumber, written: info.ModTime()}
	file, rows := c.encode(l.store.salt, trims)
	return rows, durable.WriteFile(l.store.fs, l.store.path(c.name()), file)
}

// outlived also holds for a time that is far ahead, since the clock may have been set back.
func (l *Log) outlived(written time.Time) bool { return time.Since(written).Abs() >= l.opts.Keep }

// forgets reports that Forget has asked for a sector to go.
func (l *Log) forgets(n sectorNumber) bool { return n.address() < address(l.unwanted.Load()) }

// expire is the goroutine that removes retired segments. The keeper may be waiting for the very room that they take.
func (l *Log) expire() {
	l.readCatalogs()
	for {
		next, err := l.prune()
		if err != nil {
			l.fail(err)
			return
		}
		var due <-chan time.Time
		if next > 0 {
			due = time.After(next)
		}
		select {
		case <-l.stop:
			return
		case <-l.retention.changed:
		case <-due:
		}
	}
}

// readCatalogs lengthens each shard's log by the runs that lead up to it. Points tell which do, since a shard
// may have been reset, and a trim may have been cut short after its catalog was written.
func (l *Log) readCatalogs() {
	l.retention.mu.Lock()
	defer l.retention.mu.Unlock()
	for _, c := range slices.Backward(l.retention.unread) {
		select {
		case <-l.stop:
			return
		default:
		}
		written, rows, err := l.store.readTable(c)
		if err != nil || l.outlived(written) {
			break // Without their times, this catalog and the earlier ones count as outlived.
		}
		c.written = written
		for _, r := range rows {
			durable := l.opts.Durable(r.id)
			l.mu.Lock()
			// A state that is older than the trimmed entries has been lost, which its copy must notice (T7).
			if x := l.shards.find(r.id); x != nil && x.oldest() == r.end && durable >= x.Base.Position {
				x.retired = slices.Insert(x.retired, 0, r.run)
			}
			l.mu.Unlock()
		}
	}
	l.retention.unread = nil
}

// prune removes the catalogs and retired segments that are due. It returns when to look again, or zero if none is left.
func (l *Log) prune() (next time.Duration, err error) {
	keep, s := &l.retention, l.store
	keep.mu.Lock()
	defer keep.mu.Unlock()
	if keep.unread != nil {
		return trimRetry, nil
	}
	// A catalog that is listed later needs only segments that are not yet retired.
	needed, removed := s.list()[0].first, false
	for ; len(keep.catalogs) > 0; keep.catalogs = keep.catalogs[1:] {
		c := keep.catalogs[0]
		if !l.release(c, int64(needed-min(c.first, needed))*sectorBytes) {
			needed, next = min(needed, c.first), max(time.Until(c.written.Add(l.opts.Keep)), trimRetry)
			break
		}
		err, removed = errors.Join(err, s.fs.Remove(s.path(c.name()))), true
	}
	err = errors.Join(err, s.removeRetired(needed))
	if removed && err == nil {
		err = durable.SyncDir(s.fs, s.dir) // Otherwise a loss of power could bring back what Forget has erased.
	}
	return next, err
}

// release takes the oldest catalog's runs out of the log if it is due. It keeps some bytes of segments alive.
func (l *Log) release(c *catalog, bytes int64) bool {
	room := l.retention.room.Load()
	forced := c.written.IsZero() || l.forgets(c.first) || room == 0 || bytes/heldFactor > room
	if !forced && bytes <= room && !l.outlived(c.written) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, x := range l.shards.each {
		if !forced && len(x.retired) > 0 && x.retired[0].catalog == c && x.heldFrom(x.Last.Position) < x.retired[0].last {
			return false
		}
	}
	for _, x := range l.shards.each {
		x.dropRuns(func(r run) bool { return r.catalog == c })
	}
	return true
}

// fetchRetired is fetch for one run. It returns nothing if the position is not retired.
func (l *Log) fetchRetired(id shard.ID, from, to shard.Position, maxBytes int) ([]fetch, error) {
	l.mu.Lock()
	x := l.index(id)
	if from <= x.oldest().Position {
		l.mu.Unlock()
		return nil, replica.ErrTrimmed
	}
	if from > min(to, x.Base.Position) {
		l.mu.Unlock()
		return nil, nil
	}
	r := x.runOf(from)
	l.mu.Unlock()

	to = min(to, r.last)
	if ready := l.prepared.Load().retired(id, r.catalog, from, to, maxBytes); len(ready) > 0 {
		return ready, nil
	}
	fetches, err := l.store.readRun(r, from, to, maxBytes)
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.index(id).dropRuns(func(other run) bool { return other == r })
		return nil, replica.ErrTrimmed
	}
	return fetches, nil
}

// readRun reads and checks some entries of a run. It opens their files itself, since a long log has thousands.
func (s *store) readRun(r run, from, to shard.Position, maxBytes int) (_ []fetch, err error) {
	places, err := s.readPlaces(r)
	if err != nil {
		return nil, err
	}
	fetches := newFetches(places[from-r.base.Position-1:to-r.base.Position], from, maxBytes)
	view := &store{fs: s.fs, dir: s.dir, salt: s.salt}
	defer func() { err = cmp.Or(err, view.close()) }()
	for _, g := range s.holding(fetches) {
		if g.file, err = s.fs.Open(s.path(segmentName(g.first))); err != nil {
			return nil, err
		}
		view.segments = append(view.segments, g)
	}
	err = view.load(fetches)
	for i := 0; i < len(fetches) && err == nil; i++ {
		fetches[i].catalog = r.catalog
		_, err = view.parse(fetches[i])
	}
	return fetches, err
}

// holding returns the segments, retired or not, from the first to the last in which some entries lie.
func (s *store) holding(fetches []fetch) (segments []segment) {
	first, end := maxSector, sectorNumber(0)
	for _, f := range fetches {
		first, end = min(first, f.place.start().sector()), max(end, f.place.end().roundUp())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, list := range [...][]segment{s.retired, s.segments} {
		i := sort.Search(len(list), func(i int) bool { return list[i].end > first })
		for ; i < len(list) && list[i].first < end; i++ {
			segments = append(segments, list[i])
		}
	}
	return segments
}

func (s *store) listRetired() []segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.retired
}

// removeRetired removes the retired segments that begin below a sector. Only one goroutine at a time calls it.
func (s *store) removeRetired(below sectorNumber) error {
	for _, g := range s.listRetired() {
		if g.first >= below {
			break
		}
		if err := s.fs.Remove(s.path(segmentName(g.first))); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		s.mu.Lock()
		s.retired = s.retired[1:]
		s.mu.Unlock()
	}
	return nil
}
