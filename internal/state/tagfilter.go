package state

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"
)

// A scan must look in every level of files, and most have no row of its tag. Pebble's
// own filters serve only whole keys. So each block's index entry carries a Bloom filter
// of the block's tags, and a scan reads only the blocks that may have its own. A flush
// also has one for the whole file, since every flush spans all the keys.

// These are stored in the files. A change to the filter needs a new name.
const (
	tagFilterName   = "cascade.tags"
	tagFilterProbes = 4
	// A filter has a byte for each tag, and these more.
	tagFilterExtraBytes = 1
)

// maxFileTags bounds a file's own filter, which stays in memory while the file is open.
const maxFileTags = 128 << 10

// tagHash is a filter that asks for one tag.
type tagHash uint64

func hashTag(tag []byte) tagHash { return tagHash(xxh3.Hash(tag)) }

// bit returns the place of one probe in a filter.
func (h tagHash) bit(probe int, filter []byte) (at int, mask byte) {
	n := uint64(uint32(h)+uint32(probe)*uint32(h>>32)) * uint64(8*len(filter)) >> 32
	return int(n / 8), 1 << (n % 8)
}

func (tagHash) Name() string { return tagFilterName }

// Intersects takes an empty filter, where none was made, for one with every tag.
func (h tagHash) Intersects(filter []byte) (bool, error) {
	for probe := 0; probe < tagFilterProbes && len(filter) > 0; probe++ {
		if at, mask := h.bit(probe, filter); filter[at]&mask == 0 {
			return false, nil
		}
	}
	return true, nil
}

func (h tagHash) SyntheticSuffixIntersects(filter, _ []byte) (bool, error) {
	return h.Intersects(filter)
}

// appendTagFilter appends the filter of these tags.
func appendTagFilter(buf []byte, tags []tagHash) []byte {
	start := len(buf)
	buf = append(buf, make([]byte, len(tags)+tagFilterExtraBytes)...)
	filter := buf[start:]
	for _, h := range tags {
		for probe := range tagFilterProbes {
			at, mask := h.bit(probe, filter)
			filter[at] |= mask
		}
	}
	return buf
}

// tagCollector builds the filters of one file.
type tagCollector struct {
	last    []byte // The block's latest tag.
	inBlock []tagHash
	inFile  []tagHash // Nil if the file gets no filter of its own.
}

// tagCollectors returns Pebble's option for files with a filter of their own, or without.
func tagCollectors(wholeFile bool) []func() pebble.BlockPropertyCollector {
	return []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector {
		if wholeFile {
			return &tagCollector{inFile: []tagHash{}}
		}
		return &tagCollector{}
	}}
}

func (*tagCollector) Name() string { return tagFilterName }

func (c *tagCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	if tag := storedTag(key.UserKey); len(tag) > 0 && !bytes.Equal(tag, c.last) {
		c.last, c.inBlock = append(c.last[:0], tag...), append(c.inBlock, hashTag(tag))
	}
	return nil
}

func (c *tagCollector) FinishDataBlock(buf []byte) ([]byte, error) {
	buf = appendTagFilter(buf, c.inBlock)
	if c.inFile != nil && len(c.inFile) < maxFileTags {
		c.inFile = append(c.inFile, c.inBlock...)
	} else {
		c.inFile = nil
	}
	c.last, c.inBlock = c.last[:0], c.inBlock[:0]
	return buf, nil
}

func (c *tagCollector) FinishTable(buf []byte) ([]byte, error) {
	if c.inFile != nil {
		buf = appendTagFilter(buf, c.inFile)
	}
	return buf, nil
}

func (*tagCollector) AddRangeKeys(sstable.Span) error             { return nil }
func (*tagCollector) AddPrevDataBlockToIndexBlock()               {}
func (*tagCollector) FinishIndexBlock(buf []byte) ([]byte, error) { return buf, nil }
func (*tagCollector) SupportsSuffixReplacement() bool             { return false }

func (*tagCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}
