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
// of the block's tags, and a scan reads only the blocks that may have its own.

// These are stored in the files. A change to the filter needs a new name.
const (
	tagFilterName   = "cascade.tags.1"
	tagFilterProbes = 4
	// A filter has a byte for each tag, and these more.
	tagFilterExtraBytes = 1
)

// tagHash is a filter that asks for one tag.
type tagHash uint64

func hashTag(tag []byte) tagHash { return tagHash(xxh3.Hash(tag)) }

// bit returns the place of one probe in a filter.
func (h tagHash) bit(probe int, filter []byte) (at int, mask byte) {
	n := int(uint16(h>>(16*probe))) * (8 * len(filter)) >> 16
	return n / 8, 1 << (n % 8)
}

// mayBeIn takes an empty filter for one with every tag.
func (h tagHash) mayBeIn(filter []byte) bool {
	for probe := 0; probe < tagFilterProbes && len(filter) > 0; probe++ {
		if at, mask := h.bit(probe, filter); filter[at]&mask == 0 {
			return false
		}
	}
	return true
}

// tagCollector builds the filters of one file.
type tagCollector struct {
	last []byte    // The block's latest tag.
	tags []tagHash // Of the block.
}

func newTagCollector() pebble.BlockPropertyCollector { return new(tagCollector) }

func (*tagCollector) Name() string { return tagFilterName }

func (c *tagCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	if tag := storedRun(key.UserKey); len(tag) > 0 && !bytes.Equal(tag, c.last) {
		c.last, c.tags = append(c.last[:0], tag...), append(c.tags, hashTag(tag))
	}
	return nil
}

func (c *tagCollector) FinishDataBlock(buf []byte) ([]byte, error) {
	start := len(buf)
	buf = append(buf, make([]byte, len(c.tags)+tagFilterExtraBytes)...)
	filter := buf[start:]
	for _, h := range c.tags {
		for probe := range tagFilterProbes {
			at, mask := h.bit(probe, filter)
			filter[at] |= mask
		}
	}
	c.last, c.tags = c.last[:0], c.tags[:0]
	return buf, nil
}

func (*tagCollector) AddRangeKeys(sstable.Span) error             { return nil }
func (*tagCollector) AddPrevDataBlockToIndexBlock()               {}
func (*tagCollector) FinishIndexBlock(buf []byte) ([]byte, error) { return buf, nil }
func (*tagCollector) FinishTable(buf []byte) ([]byte, error)      { return buf, nil }
func (*tagCollector) SupportsSuffixReplacement() bool             { return false }

func (*tagCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}
