package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// storedFile is one of Pebble's files. The first read opens it.
type storedFile struct {
	outline atomic.Pointer[outline]
	handle  vfs.File // Set before outline. If it is nil, too many are open, and each read opens the file.

	disk    *disk
	name    string
	reading sstable.ReaderOptions
	opening sync.Mutex
	closed  chan struct{}

	// Guarded by catalog.mu.
	sets    int
	lastSet *fileSet
}

// outline is what memory always has of an open file, and the places for what it has if there is room.
type outline struct {
	filter      atomic.Pointer[residentFilter]
	erasures    []erasure // In order.
	chapters    []chapter
	chapterEnds signposts // Of all but the last.
	tagged      bool      // The index has tag filters.
	deletes     bool      // The file has some, of keys or of ranges.
	// resident says that a chapter stays in memory once it has been read.
	resident atomic.Bool

	reader     *sstable.Reader
	filterAt   block.Handle
	bytes      int64
	indexBytes int64
}

// chapter is one block of a file's index, which lists about seventy blocks of rows.
type chapter struct {
	last  []byte // No key of it is higher. The file's last chapter may have none.
	at    block.Handle
	index atomic.Pointer[residentChapter]
}

type residentChapter struct {
	data    []byte
	decoder colblk.IndexBlockDecoder
}

// erasure is a range tombstone. It hides the rows of older layers, and its own file's older rows.
type erasure struct {
	keySpan
	sequence pebble.SeqNum
}

// open returns ErrOnDisk if it may not wait, and the file is not open yet.
func (f *storedFile) open(mayWait bool) (*outline, error) {
	if o := f.outline.Load(); o != nil {
		return o, nil
	}
	if f.disk.beginAllotting(); !mayWait {
		return nil, ErrOnDisk
	}
	f.opening.Lock()
	defer f.opening.Unlock()
	if o := f.outline.Load(); o != nil {
		return o, nil
	}
	if spare := &f.disk.catalog.spareHandles; f.handle == nil && spare.Load() > 0 {
		handle, err := f.openHandle()
		if err != nil {
			return nil, f.fail(err)
		}
		f.handle = handle
		spare.Add(-1)
	}
	o, err := f.readOutline()
	if err != nil {
		return nil, f.fail(err)
	}
	f.outline.Store(o)
	return o, nil
}

func (f *storedFile) fail(err error) error {
	if errors.Is(err, ErrOnDisk) {
		return err
	}
	return f.disk.fail(fmt.Errorf("%s: %w", f.name, err))
}

func (f *storedFile) path() string { return f.disk.fs.PathJoin(f.disk.dir, f.name) }

func (f *storedFile) openHandle() (vfs.File, error) {
	return f.disk.opts.FS.Open(f.path(), vfs.RandomReadsOption)
}

func (f *storedFile) close() {
	if f.handle != nil {
		_ = f.handle.Close() // It was only read.
		f.disk.catalog.spareHandles.Add(1)
	}
	f.reading.CacheOpts.CacheHandle.EvictFile(f.reading.CacheOpts.FileNum)
	f.lastSet = nil
	close(f.closed)
}

// ReadAt implements sstable.ReadableFile, like Stat and Close.
func (f *storedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.handle != nil {
		return f.handle.ReadAt(p, offset)
	}
	handle, err := f.openHandle()
	if err != nil {
		return 0, err
	}
	defer handle.Close()
	return handle.ReadAt(p, offset)
}

func (f *storedFile) Stat() (vfs.FileInfo, error) { return f.disk.fs.Stat(f.path()) }

// Close leaves the file to the catalog.
func (f *storedFile) Close() error { return nil }

func (f *storedFile) readOutline() (*outline, error) {
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return nil, err
	}
	o := new(outline)
	if o.reader, err = sstable.NewReader(context.Background(), readable, f.reading); err != nil {
		return nil, err
	}
	properties, err := o.reader.ReadPropertiesBlock(context.Background(), nil)
	if err != nil {
		return nil, err
	}
	// The property starts with its number, which is its place in an index entry.
	o.tagged = strings.HasPrefix(properties.UserProperties[tagFilterName], "\x00")
	o.deletes = properties.NumDeletions > 0
	names, index, err := f.readFooter(o.reader, readable.Size())
	if err != nil {
		return nil, err
	}
	if err := errors.Join(o.findFilter(f, names), o.readChapters(f, index), o.readErasures()); err != nil {
		return nil, err
	}
	o.indexBytes = int64(properties.IndexSize) + int64(len(o.chapters))*int64(unsafe.Sizeof(residentChapter{}))
	o.bytes += int64(unsafe.Sizeof(*f)+unsafe.Sizeof(*o)+unsafe.Sizeof(*o.reader)) +
		int64(properties.TopLevelIndexSize) + int64(cap(o.chapters))*int64(unsafe.Sizeof(chapter{})+unsafe.Sizeof(uint64(0)))
	return o, nil
}

// readFooter finds the list of a file's named blocks, and its index. The reader has checked the footer,
// but tells what it says only after reading all of the index.
func (f *storedFile) readFooter(r *sstable.Reader, size int64) (names, index block.Handle, err error) {
	format, _ := r.TableFormat()
	if format != pebbleFormat.MaxTableFormat() {
		return names, index, fmt.Errorf("%w: it has the format %s", ErrDamaged, format)
	}
	footer := make([]byte, format.FooterSize())
	if _, err := f.ReadAt(footer, size-int64(len(footer))); err != nil {
		return names, index, err
	}
	handles := footer[1:] // They follow the kind of checksum.
	names, n := block.DecodeHandle(handles)
	index, _ = block.DecodeHandle(handles[n:])
	return names, index, nil
}

func (o *outline) findFilter(f *storedFile, at block.Handle) error {
	data, err := f.readBlock(at)
	if err != nil {
		return err
	}
	var names colblk.KeyValueBlockDecoder
	names.Init(data)
	for name, handle := range names.All() {
		if string(name) == "fullfilter."+keyFilter.Name() {
			o.filterAt, _ = block.DecodeHandle(handle)
		}
	}
	return nil
}

func (o *outline) readChapters(f *storedFile, at block.Handle) error {
	if !o.reader.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		o.chapters = []chapter{{at: at}}
		return nil
	}
	data, err := f.readBlock(at)
	if err != nil {
		return err
	}
	var top colblk.IndexIter
	_ = top.Init(pebble.DefaultComparer, data, block.NoTransforms) // Neither call can fail.
	for ok := top.First(); ok; ok = top.Next() {
		entry, _ := top.BlockHandleWithProperties()
		o.chapters = append(o.chapters, chapter{last: top.Separator(), at: entry.Handle})
	}
	o.chapterEnds = newSignposts(len(o.chapters)-1, func(i int) []byte { return o.chapters[i].last })
	return nil
}

func (o *outline) readErasures() error {
	ranges, err := o.reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if ranges == nil || err != nil {
		return err
	}
	defer ranges.Close()
	r, err := ranges.First()
	for ; r != nil; r, err = ranges.Next() {
		o.erasures = append(o.erasures, erasure{keySpan{bytes.Clone(r.Start), bytes.Clone(r.End)}, r.LargestSeqNum()})
		o.bytes += int64(len(r.Start)+len(r.End)) + int64(unsafe.Sizeof(erasure{}))
	}
	return err
}
