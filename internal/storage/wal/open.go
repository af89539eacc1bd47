package wal

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// Open opens or creates a log. All that it then holds is durable. A damaged log
// is repaired, after Options.BeforeRepair. One that cannot be read is left as it is.
// A folder without any of the log's files counts as new; package folder notices one
// that was emptied.
func Open(opts Options) (*Log, error) {
	opts.setDefaults()
	l := &Log{
		opts:  opts,
		store: &store{fs: opts.FS, dir: opts.Dir, cluster: opts.Cluster},
		wake:  make(signal, 1), chores: make(signal, 1), flushed: make(signal, 1),
		lazy: time.NewTimer(lazyDelay),
		stop: make(chan struct{}),
		late: map[excerptStart]*excerpt{},
	}
	l.lazy.Stop()
	l.retention.changed = make(signal, 1)
	l.retention.room.Store(math.MaxInt64)
	l.store.budget.Store(opts.Budget)
	if err := l.recover(); err != nil {
		l.lazy.Stop()
		return nil, errors.Join(l.explain(err), l.store.close())
	}
	l.found = l.End()
	l.chores.send()
	l.goroutines.Go(l.write)
	l.goroutines.Go(l.keep)
	l.goroutines.Go(l.expire)
	return l, nil
}

// recovery is what Open learns by reading. Nothing on disk changes meanwhile.
type recovery struct {
	store     *store
	head      header
	headless  bool
	leftovers []string // Files that a crash kept from being finished or removed.
	damage    error    // The first sign that synced records may be lost.

	retired  []segment
	catalogs []*catalog

	summaryFiles []string
	summaries    []address    // Where those end that are in use.
	from         address      // The scan covers the stream from here,
	until        sectorNumber // and up to here.

	tail      sectorNumber // The first blank sector, or the end of the last segment.
	written   sectorNumber // The end of the last sector that is not blank.
	gaps      []address    // Where stretches of the stream are missing, in order.
	histories map[shard.ID]*history
}

func (r *recovery) damaged(format string, args ...any) {
	if r.damage == nil {
		r.damage = fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
	}
}

func (l *Log) recover() error {
	if len(l.opts.Cluster) > maxClusterBytes {
		return fmt.Errorf("the cluster id is longer than %d bytes", maxClusterBytes)
	}
	if err := durable.MakeDir(l.opts.FS, l.opts.Dir); err != nil {
		return err
	}
	r, err := l.survey(fromSummary)
	if err == nil && r.damage != nil && r.from != 0 {
		if l.shards, err = nil, l.store.close(); err == nil {
			r, err = l.survey(fromStart)
		}
	}
	if err != nil {
		return err
	}
	l.summaries = r.summaries
	if r.damage != nil {
		if err := l.opts.BeforeRepair(l.explain(r.damage)); err != nil {
			return fmt.Errorf("%w, and was left as it is: %w", r.damage, err)
		}
	}
	l.adoptRetired(r)
	if err := r.tidy(); err != nil {
		return err
	}
	if r.damage != nil {
		return l.repair(r)
	}
	l.synced, l.pending.start = r.tail.address(), r.tail.address()
	if err := r.settleTail(); err != nil {
		return err
	}
	return l.store.reach(r.tail, true)
}

// adoptRetired takes over the retired segments and their catalogs, and reads none of them. After damage they are leftovers.
func (l *Log) adoptRetired(r *recovery) {
	if r.damage == nil && len(r.catalogs) > 0 {
		l.store.retired, l.retention.catalogs, l.retention.unread = r.retired, r.catalogs, r.catalogs
		l.catalogNumber = r.catalogs[len(r.catalogs)-1].number
		return
	}
	for _, g := range r.retired {
		r.leftovers = append(r.leftovers, segmentName(g.first))
	}
	for _, c := range r.catalogs {
		r.leftovers = append(r.leftovers, c.name())
	}
}

// origin is where a survey begins.
type origin bool

const (
	fromSummary origin = true
	fromStart   origin = false
)

// survey reads the files, and builds the index unless it finds damage.
func (l *Log) survey(from origin) (*recovery, error) {
	r := &recovery{store: l.store, histories: map[shard.ID]*history{}, until: maxSector}
	if err := r.openFiles(); err != nil {
		return nil, err
	}
	if from == fromSummary && r.damage == nil {
		r.resume(l.opts.Durable)
	}
	for _, g := range l.store.list() {
		if g.end.address() <= r.from {
			continue
		}
		if err := r.checkHeader(g); err != nil {
			return nil, fmt.Errorf("%s: %w", segmentName(g.first), err)
		}
	}
	if err := r.scan(); err != nil {
		return nil, err
	}
	for id, h := range r.histories {
		if r.damage != nil {
			break
		}
		x, err := r.conclude(id, h)
		if err != nil {
			return nil, err
		}
		*l.index(id) = *x
	}
	return r, nil
}

// openFiles opens the head and the segments.
func (r *recovery) openFiles() error {
	s := r.store
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	if err := r.readHead(); err != nil {
		return err
	}
	for _, name := range names {
		first, isSegment := parseSegmentName(name)
		catalog, isCatalog := parseCatalogName(name)
		switch {
		case isSegment && first >= r.head.first:
			if err := r.openSegment(first); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		case isSegment:
			if count := len(r.retired); count > 0 {
				r.retired[count-1].end = first
			}
			r.retired = append(r.retired, segment{first: first, end: r.head.first})
		case isCatalog:
			r.catalogs = append(r.catalogs, catalog)
		case strings.HasSuffix(name, durable.DraftSuffix):
			r.leftovers = append(r.leftovers, name)
		case strings.HasSuffix(name, summarySuffix):
			r.summaryFiles = append(r.summaryFiles, name)
		}
	}
	end := r.head.end
	if count := len(s.segments); count > 0 {
		end = max(end, s.segments[count-1].end)
		if r.headless {
			r.damaged("the head file is missing")
			r.head.first = s.segments[0].first
		}
	}
	s.salt = r.head.salt
	s.end.Store(uint64(end))
	return nil
}

func (r *recovery) readHead() error {
	s := r.store
	r.head, r.headless = header{cluster: s.cluster, salt: salt(rand.Uint32())}, true
	f, err := s.fs.Open(s.path(HeadName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	switch h, err := readHeader(f, s.cluster); {
	case errors.Is(err, errBadHeader):
		r.damaged("the head file is unreadable")
	case err != nil:
		return err
	default:
		r.head, r.headless = h, false
	}
	return nil
}

func (r *recovery) openSegment(first sectorNumber) error {
	s, name := r.store, segmentName(first)
	f, err := s.fs.OpenReadWrite(s.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if count := len(s.segments); count > 0 && s.segments[count-1].end > first {
		r.damaged("%s overlaps the segment before it", name)
		s.segments[count-1].end = first
	}
	s.segments = append(s.segments, segment{first: first, file: f})
	g := &s.segments[len(s.segments)-1]
	info, err := f.Stat()
	if err != nil {
		return err
	}
	// At least one sector, so that a repair never reuses the file's name.
	g.end = first + sectorNumber(max(info.Size()/sectorBytes-1, 1))
	return nil
}

// checkHeader checks a segment against the head.
func (r *recovery) checkHeader(g segment) error {
	info, err := g.file.Stat()
	if err != nil {
		return err
	}
	name := segmentName(g.first)
	switch h, err := readHeader(g.file, r.store.cluster); {
	case errors.Is(err, errBadHeader):
		r.damaged("%s: %v", name, err)
	case err != nil:
		return err
	case r.headless:
		r.head.salt, r.store.salt = h.salt, h.salt
	case h.salt != r.head.salt || h.first != g.first:
		r.damaged("%s was replaced by another file", name)
	case info.Size() != g.offset(h.end):
		r.damaged("%s has %d bytes, and should have %d", name, info.Size(), g.offset(h.end))
	}
	return nil
}

// tidy removes leftovers, and makes the head and every file's name durable.
func (r *recovery) tidy() error {
	s := r.store
	for _, name := range slices.Concat(r.leftovers, r.unusedSummaries()) {
		if err := s.fs.Remove(s.path(name)); err != nil {
			return err
		}
	}
	err := durable.SyncDir(s.fs, s.dir)
	if err == nil && r.headless {
		err = durable.WriteFile(s.fs, s.path(HeadName), r.head.encode(nil))
	}
	if err != nil {
		return err
	}
	f, err := s.fs.OpenReadWrite(s.path(HeadName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.head.file, s.head.header = f, r.head
	return s.head.updateDurably(func(h *header) { h.end = s.limit() })
}

// settleTail blanks what a torn write left after the tail, and makes all before
// it durable. What the head does not vouch for is written again, not merely
// synced: after a failed sync the cache holds pages that it takes to be clean.
func (r *recovery) settleTail() error {
	s := r.store
	chunk := borrowChunk()
	defer chunk.giveBack()
	for _, g := range s.list() {
		from, to := max(r.head.synced, g.first), min(r.written, g.end)
		if from >= to {
			continue
		}
		tail := min(max(r.tail, from), to)
		for n := from; n < tail; n += chunkSectors {
			part := chunk[:min(tail-n, chunkSectors)*sectorBytes]
			if err := s.read(part, n); err != nil {
				return err
			}
			if _, err := g.file.WriteAt(part, g.offset(n)); err != nil {
				return err
			}
		}
		if err := errors.Join(g.erase(tail, to), g.file.SyncData()); err != nil {
			return err
		}
	}
	return s.head.update(func(h *header) { h.synced = r.tail })
}
