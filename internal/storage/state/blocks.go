package state

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
)

// maxOwnBlockBytes bounds a reader's buffers. A larger block holds a large value, and goes
// through the block cache, so that a crowd which asks for that value shares one copy.
const maxOwnBlockBytes = 32 << 10

var errLargeBlock = errors.New("the block is too large for a reader's own buffer")

// extent is a stretch of a file.
type extent struct{ from, to uint64 }

func extentOf(h block.Handle) extent { return extent{h.Offset, h.Offset + h.Length + block.TrailerLen} }

func (e extent) bytes() int { return int(e.to - e.from) }

func (e extent) with(other extent) extent {
	return extent{min(e.from, other.from), max(e.to, other.to)}
}

// blockBuffer is the memory in which one reader decodes blocks.
type blockBuffer struct {
	file  *storedFile // With held, where raw is from.
	held  extent
	raw   []byte
	plain []byte
}

func (b *blockBuffer) holds(f *storedFile, h block.Handle) bool {
	return b.file == f && b.held.with(extentOf(h)) == b.held
}

// fill reads a stretch of a file. If it would have to wait and may not, it has the kernel start, and returns ErrOnDisk.
func (b *blockBuffer) fill(f *storedFile, e extent, mayWait bool) (err error) {
	b.file, b.held, b.raw = nil, e, slices.Grow(b.raw[:0], e.bytes())[:e.bytes()]
	if mayWait {
		_, err = f.ReadAt(b.raw, int64(e.from))
	} else if quick, ok := f.handle.(quickFile); !ok || !quick.readOrAsk(b.raw, int64(e.from)) {
		err = ErrOnDisk
	}
	if err == nil {
		b.file = f
	}
	return err
}

// decode checks a block that b holds. Its contents last until the next call.
func (b *blockBuffer) decode(h block.Handle, maxBytes int) (_ []byte, err error) {
	raw := b.raw[h.Offset-b.held.from:]
	if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, raw, h); err != nil {
		return nil, err
	}
	compression, size := block.CompressionIndicator(raw[h.Length]), int(h.Length)
	if raw = raw[:h.Length]; compression != block.NoCompressionIndicator {
		if size, err = block.DecompressedLen(compression, raw); err != nil {
			return nil, err
		}
	}
	if size > maxBytes {
		return nil, errLargeBlock
	}
	const alignedBytes = 16 // Go aligns this much or more as Pebble's decoders need it.
	b.plain = slices.Grow(b.plain[:0], max(size, alignedBytes))[:size]
	if compression == block.NoCompressionIndicator {
		return b.plain[:copy(b.plain, raw)], nil
	}
	return b.plain, block.DecompressInto(compression, raw, b.plain)
}

// read returns a block of any size, which lasts until b is next used.
func (b *blockBuffer) read(f *storedFile, h block.Handle, mayWait bool) ([]byte, error) {
	if err := b.fill(f, extentOf(h), mayWait); err != nil {
		return nil, err
	}
	return b.decode(h, math.MaxInt)
}

// readBlock returns a block for the caller to keep.
func (f *storedFile) readBlock(h block.Handle) ([]byte, error) {
	return new(blockBuffer).read(f, h, true)
}

// readShared returns a block of rows from the block cache. The caller releases it.
func (o *outline) readShared(h block.Handle, mayWait bool) (block.BufferHandle, error) {
	blocks := o.reader.BlockReader()
	if mayWait {
		return blocks.Read(context.Background(), block.NoReadEnv, nil, h, blockkind.SSTableData, func(*block.Metadata, []byte) error { return nil })
	}
	if cached := blocks.GetFromCache(h); cached != nil {
		return block.CacheBufferHandle(cached), nil
	}
	return block.BufferHandle{}, ErrOnDisk
}
