package state

import (
	"bytes"
	"errors"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// firstBlocks is how many neighbouring blocks a scan reads in its first call. Each later call takes twice as many.
const firstBlocks = 3

// keySchema is the one that Pebble writes with by default.
var keySchema = colblk.DefaultKeySchema(pebble.DefaultComparer, 16)

// search is what a read asks of each file, and the first error that any has given.
type search struct {
	reverse bool
	mayWait bool // For the device. Otherwise the read ends with ErrOnDisk.
	tagged  bool // All its keys have the tag.
	tag     tagHash
	effort  *effort // Nil if there is no limit.
	err     error
}

// narrowTo takes the tag or collection of all the keys, which may be empty.
func (s *search) narrowTo(run []byte) {
	if s.tagged = len(run) > 0; s.tagged {
		s.tag = hashTag(run)
	}
}

// fileReader walks one file's index, and opens the blocks that it lists. Its methods report
// whether they got there, and leave any error in the search.
type fileReader struct {
	*search
	file    *storedFile
	outline *outline

	chapter   int
	entries   colblk.IndexIter
	passing   colblk.IndexBlockDecoder // A chapter that does not stay in memory.
	passingIn blockBuffer

	buffer  blockBuffer
	shared  block.BufferHandle
	opened  block.Handle // The block that rows is in.
	decoder colblk.DataBlockDecoder
	rows    colblk.DataBlockIter
}

func (r *fileReader) check(err error) bool {
	if err != nil && (r.err == nil || errors.Is(r.err, ErrOnDisk)) {
		r.err = r.file.fail(err)
	}
	return err == nil
}

func (r *fileReader) openFile(f *storedFile) bool {
	o, err := f.open(r.mayWait)
	r.file, r.outline = f, o
	return r.check(err)
}

func (r *fileReader) openChapter(number int) bool {
	if number < 0 || number >= len(r.outline.chapters) {
		return false
	}
	c := &r.outline.chapters[number]
	index := &r.passing
	if kept := c.index.Load(); kept != nil {
		prefetch.Object(kept)
		prefetch.Slice(kept.data) // A search would miss a dozen times in a row.
		index = &kept.decoder
	} else {
		data, err := r.passingIn.read(r.file, c.at, r.mayWait)
		if !r.check(err) {
			return false
		}
		if r.outline.resident.Load() {
			kept = &residentChapter{data: bytes.Clone(data)}
			index = &kept.decoder
			index.Init(kept.data)
			c.index.Store(kept)
		} else {
			index.Init(data)
		}
	}
	r.chapter = number
	r.entries.InitWithDecoder(pebble.DefaultComparer, index, block.NoTransforms)
	return true
}

// seekEntry goes to the only block that can hold a key.
func (r *fileReader) seekEntry(key []byte) bool {
	chapters := r.outline.chapters
	from, to := r.outline.chapterEnds.around(key)
	number := from + sort.Search(to-from, func(i int) bool { return bytes.Compare(chapters[from+i].last, key) >= 0 })
	return r.openChapter(number) && (r.entries.SeekGE(key) || r.reverse && r.entries.Last())
}

// stepEntry goes to the next block, if that can hold a key of the span.
func (r *fileReader) stepEntry(span keySpan) bool {
	if r.reverse {
		return (r.entries.Prev() || r.openChapter(r.chapter-1) && r.entries.Last()) && !r.entries.SeparatorLT(span.low)
	}
	return r.entries.SeparatorLT(span.high) && (r.entries.Next() || r.openChapter(r.chapter+1) && r.entries.First())
}

// entry returns where a block is, and whether it may have the tag.
func (r *fileReader) entry(entries *colblk.IndexIter) (at block.Handle, wanted bool) {
	e, _ := entries.BlockHandleWithProperties() // It cannot fail.
	properties := reader{rest: e.Props}
	return e.Handle, !r.tagged || !r.outline.tagged || properties.number() != 0 || r.tag.mayBeIn(properties.bytes())
}

// withNeighbours returns the extent of the present block and some after it that the span will need.
func (r *fileReader) withNeighbours(at block.Handle, span keySpan, blocks int) extent {
	all, ahead := extentOf(at), r.entries
	for ; blocks > 1; blocks-- {
		var more bool
		if r.reverse {
			more = ahead.Prev() && !ahead.SeparatorLT(span.low)
		} else {
			more = ahead.SeparatorLT(span.high) && ahead.Next()
		}
		if !more {
			break
		}
		next, wanted := r.entry(&ahead)
		if !wanted || all.with(extentOf(next)).bytes() > maxOwnBlockBytes {
			break
		}
		all = all.with(extentOf(next))
	}
	return all
}

// openRows points r.rows at a block. Unless it has the block's bytes, it reads the extent around them.
func (r *fileReader) openRows(at block.Handle, around extent) bool {
	if r.opened == at && r.buffer.holds(r.file, at) {
		return true
	}
	r.releaseShared()
	data, err := r.readOwn(at, around)
	if errors.Is(err, errLargeBlock) {
		if r.shared, err = r.outline.readShared(at, r.mayWait); err == nil {
			data = r.shared.BlockData()
		}
	}
	if !r.check(err) {
		return false
	}
	r.opened = at
	r.decoder.Init(&keySchema, data)
	// That leaves only the newest version of each key.
	return r.check(r.rows.Init(&r.decoder, block.IterTransforms{HideObsoletePoints: true}))
}

func (r *fileReader) readOwn(at block.Handle, around extent) ([]byte, error) {
	if at.Length > maxOwnBlockBytes {
		r.buffer.file = nil
		return nil, errLargeBlock
	}
	if !r.buffer.holds(r.file, at) {
		if err := r.buffer.fill(r.file, around, r.mayWait); err != nil {
			return nil, err
		}
	}
	return r.buffer.decode(at, maxOwnBlockBytes)
}

func (r *fileReader) releaseShared() {
	r.shared.Release()
	r.shared, r.opened = block.BufferHandle{}, block.Handle{}
}

// live reports whether the present row exists, given the erasure of its own file that holds it, or nil.
func (r *fileReader) live(own *erasure) bool {
	row := r.rows.KV()
	return isSet(row.Kind()) && (own == nil || own.sequence <= row.SeqNum())
}

func isSet(kind pebble.InternalKeyKind) bool {
	return kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete
}

// findBlock returns the block that may hold a key, unless its tag filter rules that out.
func (r *fileReader) findBlock(key []byte) (at block.Handle, ok bool) {
	if !r.seekEntry(key) {
		return at, false
	}
	return r.entry(&r.entries)
}

// findRow goes to the row or the deletion of a key.
func (r *fileReader) findRow(key []byte) bool {
	at, ok := r.findBlock(key)
	return ok && r.openRows(at, extentOf(at)) && r.rows.SeekGE(key, 0) != nil && bytes.Equal(r.rows.KV().K.UserKey, key)
}
