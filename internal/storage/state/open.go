package state

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// Format numbers the layout of the stored keys, which snapshots share.
const Format = 1

// The seal is an empty file whose name holds the format and the last ingest's
// serial. Pebble takes a damaged end of its manifest for a torn write, and a
// missing manifest for a new store. The seal shows that something was lost.
const (
	sealName   = "cascade"
	sealLayout = "v%d-%d"
	sealPrefix = "marker." + sealName + "."
	lockName   = "LOCK"
)

const manifestPrefix = "MANIFEST-"

func (d *disk) moveSeal() error {
	seal := fmt.Sprintf(sealLayout, Format, d.serial)
	return d.guard(func() error { return d.seal.Move(seal) })
}

// readSeal returns "" for a folder that has none.
func readSeal(fs vfs.FS, dir string) (seal string, sealed ingestSerial, err error) {
	if seal, err = atomicfs.ReadMarker(fs, dir, sealName); err != nil || seal == "" {
		return "", 0, err
	}
	var format int
	if _, err := fmt.Sscanf(seal, sealLayout, &format, &sealed); err != nil || format != Format {
		return "", 0, fmt.Errorf("%w: its format is %q, and this version reads only v%d", errOtherFormat, seal, Format)
	}
	return seal, sealed, nil
}

var errOtherFormat = errors.New("it was written by another version of Cascade")

// CheckFormat refuses a state that Open would refuse for its format, and changes nothing.
func CheckFormat(fs vfs.FS, dir string) error {
	if _, _, err := readSeal(fs, dir); errors.Is(err, errOtherFormat) {
		return fmt.Errorf("state %s: %w", dir, err)
	}
	return nil
}

// openDisk opens the folder, emptied if it was damaged, and returns how far
// each of its shards was applied.
func openDisk(opts Options) (*disk, map[shard.ID]storedProgress, error) {
	if err := opts.FS.MkdirAll(opts.Dir, 0o700); err != nil {
		return nil, nil, err
	}
	if err := durable.SyncDir(opts.FS, opts.FS.PathDir(opts.Dir)); err != nil {
		return nil, nil, err
	}
	lock, err := pebble.LockDirectory(opts.Dir, opts.FS)
	if err != nil {
		return nil, nil, fmt.Errorf("lock the folder, which another node may be using: %w", err)
	}
	d := newDisk(opts, lock)
	found, err := d.inspect()
	if err != nil {
		if err = d.fail(err); errors.Is(err, ErrDamaged) {
			d, found, err = newDisk(opts, lock), nil, repair(opts, err)
		}
	}
	if err == nil {
		err = d.begin(opts.Failed)
	}
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	go d.scrub()
	return d, found, nil
}

// begin opens a folder that is sound or empty for use.
func (d *disk) begin(failed func(error)) (err error) {
	if err := d.start(false); err != nil {
		return err
	}
	if d.seal, _, err = atomicfs.LocateMarker(d.opts.FS, d.dir, sealName); err != nil {
		return errors.Join(err, d.stop())
	}
	if err = d.moveSeal(); err == nil {
		err = d.seal.RemoveObsolete()
	}
	if failed != nil {
		d.failed.Store(&failed)
	}
	if err = errors.Join(err, d.err()); err != nil {
		d.failed.Store(nil)
		return errors.Join(err, d.seal.Close(), d.stop())
	}
	return nil
}

// inspect checks all that the folder holds.
func (d *disk) inspect() (map[shard.ID]storedProgress, error) {
	seal, sealed, err := readSeal(d.fs, d.dir)
	if err != nil {
		return nil, err
	}
	// Pebble's record of its options has no checksum, and nothing that we need.
	err = removeFiles(d.fs, d.dir, func(name string) bool {
		return strings.HasPrefix(name, stagingPrefix) || strings.HasPrefix(name, "OPTIONS-")
	})
	if err != nil {
		return nil, err
	}
	if seal == "" {
		return nil, d.checkUnused()
	}
	if err := d.start(true); errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	var found map[shard.ID]storedProgress
	if err = d.verifyFiles(); err == nil {
		found, err = d.loadProgress()
	}
	if err == nil && d.serial < sealed {
		err = fmt.Errorf("%w: it holds %d of the %d flushes that finished", ErrDamaged, d.serial, sealed)
	}
	return found, errors.Join(err, d.stop(), d.err())
}

// checkUnused checks a folder that has no seal. It is new, or its creation was
// cut short, unless it has data. What such a creation left is removed.
func (d *disk) checkUnused() error {
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, sortedSuffix) {
			return fmt.Errorf("%w: it has data but no seal", ErrDamaged)
		}
	}
	return removeFiles(d.fs, d.dir, func(name string) bool {
		return strings.HasPrefix(name, manifestPrefix) || strings.HasPrefix(name, "marker.")
	})
}

// loadProgress finds the shards on disk, and sets d.serial.
func (d *disk) loadProgress() (map[shard.ID]storedProgress, error) {
	it, err := d.iterate(nil, nil)
	if err != nil {
		return nil, err
	}
	found := map[shard.ID]storedProgress{}
	for ok := it.First(); ok; ok = it.Next() {
		id := shardOf(it.Key())
		p, err := it.progress(id)
		if err != nil {
			return nil, it.finish(err)
		}
		found[id], d.serial = p, max(d.serial, p.serial)
	}
	return found, it.finish(nil)
}

// progress moves to the last key of a shard that has keys, and decodes it.
func (it iterator) progress(id shard.ID) (storedProgress, error) {
	key := appendSection(nil, id, progressSection)
	if id >= shard.MaxShards || !it.SeekGE(key) || string(it.Key()) != string(key) {
		return storedProgress{}, fmt.Errorf("%w: shard %d has no applied point", ErrDamaged, id)
	}
	return parseProgress(it.Value())
}

// repair empties the folder. The seal goes last, so that a crash midway leaves
// it damaged still, and not like an older sound one.
func repair(opts Options, reason error) error {
	if opts.BeforeRepair != nil {
		if err := opts.BeforeRepair(reason); err != nil {
			return fmt.Errorf("%w; it was not repaired: %w", reason, err)
		}
	}
	err := removeFiles(opts.FS, opts.Dir, func(name string) bool {
		return name != lockName && !strings.HasPrefix(name, sealPrefix)
	})
	if err != nil {
		return err
	}
	return removeFiles(opts.FS, opts.Dir, func(name string) bool { return name != lockName })
}

// removeFiles durably removes the chosen files of a folder.
func removeFiles(fs vfs.FS, dir string, chosen func(name string) bool) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if chosen(name) {
			if err := fs.RemoveAll(fs.PathJoin(dir, name)); err != nil {
				return err
			}
		}
	}
	return durable.SyncDir(fs, dir)
}
