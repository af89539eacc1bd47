package state

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/storage/volume"
)

const (
	stagingPrefix = "staging-"
	sortedSuffix  = ".sst"
	// bytesPerSync spreads a file's write-back out, so that the log's fsyncs do
	// not queue behind one large burst.
	bytesPerSync = 512 << 10
	// trickleBytes does so for a snapshot, which all of a group's nodes finish together.
	trickleBytes = 128 << 10
	// A file's space comes back only once all of it is rewritten. So the files of flushes and
	// compactions are at most a share of the disk, which the room that a full disk keeps can take.
	partsPerDisk = 256
	minPartBytes = 512 << 10
)

// change is one stored key to set or delete.
type change struct {
	key, value []byte
	delete     bool
}

// staging is a sorted file on its way into Pebble, in parts if it is large or has many range tombstones.
// It is created by the first write, and after an error it writes nothing more.
type staging struct {
	disk   *disk
	paths  []string
	ranges int             // The tombstones of the last part.
	writer *sstable.Writer // Nil before the first write and after finish.
	kind   vfs.DiskWriteCategory
	gauge  *gauge // If it is set, it gets the bytes.
	bytes  int
	err    error
	hasRun bool

	partBytes int    // The size at which a part ends, or zero.
	partStart int    // What bytes was when the last part began.
	rangeEnd  []byte // Of the last tombstone. Parts may not overlap.
}

func (d *disk) stage() *staging { return &staging{disk: d, kind: volume.Flush} }

// stageFlush is stage with parts that suit the size of the disk.
func (d *disk) stageFlush() *staging {
	f := d.stage()
	f.partBytes = d.largestFile()
	return f
}

// largestFile returns the size at which a file must end on this disk.
func (d *disk) largestFile() int {
	usage, err := d.fs.GetDiskUsage(d.dir)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt32
	}
	return int(min(max(usage.TotalBytes/partsPerDisk, minPartBytes), math.MaxInt32))
}

// limitFileSizes applies largestFile to compactions. Pebble takes their sizes only when it opens.
func (d *disk) limitFileSizes() {
	largest := int64(d.largestFile())
	for level, size := range d.opts.TargetFileSizes {
		d.opts.TargetFileSizes[level] = min(size, largest)
	}
}

func (f *staging) ready() bool {
	if f.writer == nil && f.err == nil {
		var file vfs.File
		options := f.disk.opts.MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
		if f.gauge != nil {
			f.writer = sstable.NewWriter(f.gauge, options)
		} else if file, f.err = f.create(); f.err == nil {
			f.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		}
	}
	return f.err == nil
}

// create starts the next part.
func (f *staging) create() (vfs.File, error) {
	d := f.disk
	path := d.fs.PathJoin(d.dir, fmt.Sprint(stagingPrefix, d.staged.Add(1)))
	f.paths, f.ranges, f.partStart = append(f.paths, path), 0, f.bytes
	switch file, err := d.fs.Create(path, f.kind); {
	case err != nil:
		return nil, err
	case f.kind == volume.Snapshot:
		return &tricklingFile{File: file}, nil
	default:
		return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync}), nil
	}
}

// write adds a change. Keys must rise.
func (f *staging) write(c change) {
	if f.partBytes > 0 && f.bytes-f.partStart >= f.partBytes && bytes.Compare(c.key, f.rangeEnd) >= 0 {
		_ = f.finish()
	}
	switch {
	case !f.ready():
	case c.delete:
		f.err = f.writer.Delete(c.key)
	default:
		f.err = f.writer.Set(c.key, c.value)
	}
	f.bytes += len(c.key) + len(c.value)
}

// deleteRange adds a range that lies above every key so far.
func (f *staging) deleteRange(start, end []byte) {
	if f.ranges == maxRangesPerFile {
		_ = f.finish()
	}
	if f.ready() {
		f.ranges, f.bytes, f.rangeEnd = f.ranges+1, f.bytes+len(start)+len(end), append(f.rangeEnd[:0], end...)
		f.err = f.writer.DeleteRange(start, end)
	}
}

// finish completes the file and syncs it.
func (f *staging) finish() error {
	if f.writer != nil {
		f.err = errors.Join(f.err, f.writer.Close())
		f.writer = nil
	}
	return f.err
}

// discard removes the file, unless Pebble took it. Open removes any that is left.
func (f *staging) discard() {
	_ = f.finish()
	for _, path := range f.paths {
		_ = f.disk.fs.Remove(path)
	}
}

// tricklingFile leaves its last sync little to write. Pebble's own keeps over a megabyte back.
type tricklingFile struct {
	vfs.File
	written, started int64
}

func (f *tricklingFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.written += int64(n); err == nil && f.written-f.started >= trickleBytes {
		f.started = f.written - f.written%trickleBytes
		_, err = f.SyncTo(f.started)
	}
	return n, err
}
