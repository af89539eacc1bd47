package state

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble keeps a file's range tombstones in one block, which every read of that file decodes.
// So a deleted tag gets one only if it saves many point deletes, and no file gets many.
const (
	fewRows          = 16
	maxRangesPerFile = 1024
	// A file with more than crowdedRanges is compacted when the store opens.
	crowdedRanges = 4 * maxRangesPerFile
)

// noSpace is that of rows which are never cached one by one.
const noSpace cacheSpace = 0

// purger deletes the disk's rows of erased tags, in one pass for a whole flush. The tags come in order.
type purger struct {
	store *Store
	file  *staging
	it    iterator // Opened for the first tag.
	valid bool
	// pending is the stored key of a tag whose rows are being deleted one by one, from where it stands.
	pending []byte
}

// begin starts on a tag, before the flush writes any row of it. It drops the cached copies of the tag's rows.
func (p *purger) begin(space cacheSpace, tagKey []byte) (err error) {
	switch {
	case p.it.Iterator == nil:
		if p.it, err = p.store.disk.iterate(nil, nil); err != nil {
			return err
		}
		fallthrough
	case p.valid && bytes.Compare(p.it.Key(), tagKey) < 0:
		p.valid = p.it.SeekGE(tagKey)
	}
	rows := 0
	for ; p.within(tagKey) && (space != noSpace || rows <= fewRows); p.valid = p.it.Next() {
		if space != noSpace {
			p.store.cache.remove(p.store.cacheKey(space, p.it.Key()[len(tagKey):]))
		}
		rows++
	}
	if err := p.it.Error(); err != nil {
		return err
	}
	if rows > fewRows {
		// The range hides only older files' rows, not those written next.
		p.file.deleteRange(tagKey, prefixEnd(tagKey))
	} else if rows > 0 {
		p.pending, p.valid = tagKey, p.it.SeekGE(tagKey)
	}
	return nil
}

func (p *purger) within(tagKey []byte) bool { return p.valid && bytes.HasPrefix(p.it.Key(), tagKey) }

// deleteBelow deletes the pending rows below a stored key, and passes over that key, which the flush writes itself.
func (p *purger) deleteBelow(key []byte) {
	for ; p.pending != nil && p.within(p.pending) && bytes.Compare(p.it.Key(), key) <= 0; p.valid = p.it.Next() {
		if !bytes.Equal(p.it.Key(), key) {
			p.file.write(change{key: p.it.Key(), delete: true})
		}
	}
}

// end deletes what is left of the tag.
func (p *purger) end() {
	if p.pending != nil {
		p.deleteBelow(prefixEnd(p.pending))
		p.pending = nil
	}
}

// finish returns the error that cut the pass short, or else the caller's.
func (p *purger) finish(err error) error {
	if p.it.Iterator == nil {
		return err
	}
	return p.it.finish(err)
}

// relieve compacts the files that are crowded with range tombstones. Pebble would wait for more flushes, which those files slow down.
func (d *disk) relieve(ctx context.Context) error {
	crowded := map[string]bool{}
	err := d.guard(func() error {
		levels, err := d.db.SSTables(pebble.WithProperties())
		for _, t := range slices.Concat(levels...) {
			if t.Properties.NumRangeDeletions > crowdedRanges {
				crowded[t.BackingSSTNum.String()] = true
			}
		}
		return err
	})
	if err != nil || len(crowded) == 0 {
		return err
	}
	return d.compactDeletes(ctx, crowded)
}
