package state

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Pebble writes, compacts and removes the files. Gets and scans read them directly, since
// Pebble's iterators and block cache cost several times as much as the blocks themselves.

// keySpan is the stored keys from low up to but not including high.
type keySpan struct{ low, high []byte }

func (s keySpan) span() keySpan { return s }

func (s keySpan) within(other keySpan) keySpan {
	if bytes.Compare(other.low, s.low) > 0 {
		s.low = other.low
	}
	if bytes.Compare(other.high, s.high) < 0 {
		s.high = other.high
	}
	return s
}

type spanned interface{ span() keySpan }

// endingAfter returns those of some disjoint, ordered spans that hold a key or lie above it.
func endingAfter[S spanned](spans []S, key []byte) []S {
	return spans[sort.Search(len(spans), func(i int) bool { return bytes.Compare(spans[i].span().high, key) > 0 }):]
}

// overlapping returns those of such spans that share a key with another.
func overlapping[S spanned](spans []S, with keySpan) []S {
	return startingBefore(endingAfter(spans, with.low), with.high)
}

// startingBefore returns the first of such spans, which have a key below this one.
func startingBefore[S spanned](spans []S, key []byte) []S {
	end := 0
	for end < len(spans) && bytes.Compare(spans[end].span().low, key) < 0 {
		end++
	}
	return spans[:end]
}

// holding returns the one of such spans that holds a key, or nil.
func holding[S spanned](spans []S, key []byte) *S {
	if spans = endingAfter(spans, key); len(spans) > 0 && bytes.Compare(spans[0].span().low, key) <= 0 {
		return &spans[0]
	}
	return nil
}

// filePart is the part of a file that counts. It is all of it, unless a shard was cut out.
type filePart struct {
	keySpan
	file    *storedFile
	uniform bool // It is the whole file, and all its rows have one sequence number.
}

// fileSet is the disk at one moment. Its files stay until it is released.
type fileSet struct {
	disk   *disk
	layers [][]filePart // The newest comes first. Within one, the parts are disjoint and in order.
	ends   []signposts  // Of each layer's parts. A shipment's own set has none.
	files  []*storedFile
	upper  int // The files before this one are those above the lowest level.
	users  atomic.Int64
}

// partsFrom returns the parts of a layer that hold a key or lie above it.
func (set *fileSet) partsFrom(depth int, key []byte) []filePart {
	layer := set.layers[depth]
	if set.ends == nil {
		return endingAfter(layer, key)
	}
	from, to := set.ends[depth].around(key)
	return layer[to-len(endingAfter(layer[from:to], key)):]
}

// catalog follows Pebble's list of files.
type catalog struct {
	current atomic.Pointer[fileSet] // Nil unless Pebble is open for writing.
	reading sstable.ReaderOptions
	// spareHandles is how many more files may stay open.
	spareHandles atomic.Int64

	mu     sync.Mutex
	byName map[string]*storedFile // Those of any set that is in use.
}

// acquire returns pinned if that is given, and otherwise the current files. It does no I/O.
func (d *disk) acquire(pinned *fileSet) (*fileSet, error) {
	for {
		set := d.catalog.current.Load()
		if set == nil || pinned != nil && pinned.users.Load() == 0 {
			return nil, ErrClosed
		}
		if pinned != nil {
			set = pinned
		}
		if n := set.users.Load(); n > 0 && set.users.CompareAndSwap(n, n+1) {
			return set, nil
		}
	}
}

func (set *fileSet) release() {
	if set != nil && set.users.Add(-1) == 0 {
		go set.retire()
	}
}

// Close lets the disk release a set that an install has pinned.
func (set *fileSet) Close() error {
	set.release()
	return nil
}

// retire closes the files that no other set has.
func (set *fileSet) retire() {
	defer set.disk.readers.Done()
	c := &set.disk.catalog
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range set.files {
		if f.sets--; f.sets == 0 {
			delete(c.byName, f.name)
			f.close()
		}
	}
}

// openCatalog follows the opening of Pebble, with whose cache it shares large blocks.
func (d *disk) openCatalog(cache *pebble.Cache) error {
	c := &d.catalog
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byName, c.reading = map[string]*storedFile{}, d.opts.MakeReaderOptions()
	c.reading.CacheOpts.CacheHandle = cache.NewHandle()
	c.spareHandles.Store(int64(openFileLimit()))
	return d.list()
}

// closeCatalog comes before the closing of Pebble. It waits for every reader.
func (d *disk) closeCatalog() {
	c := &d.catalog
	c.mu.Lock()
	last := c.current.Swap(nil)
	c.mu.Unlock()
	last.release()
	if d.readers.Wait(); last != nil {
		c.reading.CacheOpts.CacheHandle.Close()
	}
}

// relist must follow an ingest. A compaction changes no row, so the old list is right until a file goes.
func (d *disk) relist() error {
	d.catalog.mu.Lock()
	defer d.catalog.mu.Unlock()
	return d.list()
}

// vacate returns once nobody can read a file that Pebble is about to remove.
func (d *disk) vacate(name string) (err error) {
	c := &d.catalog
	c.mu.Lock()
	f := c.byName[name]
	if f != nil && f.lastSet == c.current.Load() {
		err = d.list()
	}
	if c.mu.Unlock(); err != nil {
		return d.fail(err)
	}
	if f != nil {
		<-f.closed
	}
	return nil
}

// list makes Pebble's files the current ones. The caller holds catalog.mu.
func (d *disk) list() error {
	levels, err := d.db.SSTables()
	if err != nil {
		return err
	}
	set := &fileSet{disk: d}
	slices.Reverse(levels[0]) // They overlap, and come in the order in which they were added.
	for level, tables := range levels {
		set.upper = len(set.files)
		for i := range tables {
			if level == 0 || i == 0 {
				set.layers = append(set.layers, nil)
			}
			set.add(&tables[i])
		}
	}
	for _, layer := range set.layers {
		set.ends = append(set.ends, newSignposts(len(layer), func(i int) []byte { return layer[i].high }))
	}
	set.users.Store(1)
	d.readers.Add(1)
	d.catalog.current.Swap(set).release()
	d.allotSoon()
	return nil
}

// add appends one of Pebble's tables to the last layer.
func (set *fileSet) add(t *pebble.SSTableInfo) {
	c, name := &set.disk.catalog, t.BackingSSTNum.String()+sortedSuffix
	f := c.byName[name]
	if f == nil {
		f = &storedFile{disk: set.disk, name: name, reading: c.reading, closed: make(chan struct{})}
		f.reading.CacheOpts.FileNum, c.byName[name] = t.BackingSSTNum, f
	}
	if f.lastSet != set {
		f.lastSet, f.sets, set.files = set, f.sets+1, append(set.files, f)
	}
	part := filePart{keySpan{t.Smallest.UserKey, t.Largest.UserKey}, f, !t.Virtual && t.SmallestSeqNum == t.LargestSeqNum}
	if !t.Largest.IsExclusiveSentinel() {
		part.high = successor(part.high)
	}
	last := &set.layers[len(set.layers)-1]
	*last = append(*last, part)
}
