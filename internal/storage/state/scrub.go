package state

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/storage/device"
)

// A restart must not take longer as the data grows, so Open checks every file's
// footer but only so many bytes of blocks. That is safe: every read checks its
// own blocks, and damage that is found later is like damage that happens later (S9).

// Values of Options.VerifyBytes.
const (
	DefaultVerifyBytes = 32 << 20
	VerifyAll          = math.MaxInt64
)

const verifiers = 8 // Files that Open checks at once.

func (d *disk) verifyFiles() error {
	levels, err := d.db.SSTables()
	if err != nil {
		return err
	}
	var verifying errgroup.Group
	verifying.SetLimit(verifiers)
	seen, budget, bytes := map[string]bool{}, d.verifyBytes, int64(0)
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + sortedSuffix
		if seen[name] {
			continue // An excise leaves several tables on one file.
		}
		seen[name] = true
		if bytes += int64(table.Size); bytes <= d.newestBytes {
			d.newest = append(d.newest, name)
		}
		whole := int64(table.Size) <= budget
		if whole {
			budget -= int64(table.Size)
		} else {
			d.unverified = append(d.unverified, name)
		}
		verifying.Go(func() error { return d.verifyFile(name, whole) })
	}
	return verifying.Wait()
}

// scrub checks the files that Open did not, resting like a compaction. Their order is random,
// so that a node which often restarts gets to all of them.
func (d *disk) scrub() {
	rest := scrubDelay
	for _, i := range rand.Perm(len(d.unverified)) {
		if time.Sleep(rest); d.err() != nil {
			return
		}
		began := time.Now()
		// A file that has gone was compacted, which checked it too.
		if err := d.verifyFile(d.unverified[i], true); err != nil && !errors.Is(err, fs.ErrNotExist) {
			_ = d.fail(err)
		}
		rest = restFactor * time.Since(began)
	}
}

// verifyFile checks a file's footer and index, and if whole its every block. It reads the device
// itself, which is what may have changed, and leaves the page cache to the readers.
func (d *disk) verifyFile(name string, whole bool) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
	}()
	file, err := device.OpenUncached(d.fs, d.fs.PathJoin(d.dir, name))
	if err != nil {
		return err
	}
	r, err := d.newReader(file)
	if err != nil {
		return err
	}
	if whole {
		err = checkBlocks(r, file)
	}
	return errors.Join(err, r.Close())
}

// checkBlocks compares every block with its checksum. Pebble's own check would also decompress each into new memory.
func checkBlocks(r *sstable.Reader, file vfs.File) error {
	layout, err := r.Layout() // That reads the index, and so checks it.
	if err != nil {
		return err
	}
	var blocks []block.Handle
	for _, rows := range layout.Data {
		blocks = append(blocks, rows.Handle)
	}
	for _, filter := range layout.Filter {
		blocks = append(blocks, filter.Handle)
	}
	var raw []byte
	for _, at := range append(blocks, layout.RangeDel, layout.Properties, layout.MetaIndex) {
		if at.Length == 0 {
			continue
		}
		size := extentOf(at).bytes()
		raw = slices.Grow(raw[:0], size)[:size]
		if _, err := file.ReadAt(raw, int64(at.Offset)); err != nil {
			return err
		}
		if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, raw, at); err != nil {
			return err
		}
	}
	return nil
}

// newReader takes over a file, and closes it after an error.
func (d *disk) newReader(file vfs.File) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r, err := sstable.NewReader(context.Background(), readable, d.opts.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return r, nil
}
