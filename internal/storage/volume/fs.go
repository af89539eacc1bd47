package volume

import (
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The categories of files that leave the last of the space to the log, without which
// nothing can be deleted. A file of any other category may take all of it.
const (
	// Flush waits for room.
	Flush vfs.DiskWriteCategory = "flush"
	// Compaction, which is Pebble's name, and Snapshot fail instead, and so give back
	// what they have taken. Both can be done again later.
	Compaction vfs.DiskWriteCategory = "pebble-compaction"
	Snapshot   vfs.DiskWriteCategory = "snapshot"
)

// keptEighths is how much of the reserve file's size each of those leaves free. A snapshot ends with a
// flush, and a compaction that succeeds may keep its room, since the files that it has read in part stay.
var keptEighths = map[vfs.DiskWriteCategory]int64{Flush: 2, Snapshot: 3, Compaction: 4}

var errKeptForLog = fmt.Errorf("the last of the disk is kept for the log: %w", syscall.ENOSPC)

// FS returns the file system, with writes that wait for room. A sync never waits: after a
// failed one the kernel may drop the pages, and report success next time.
func (v *Volume) FS() vfs.FS { return patientFS{v.fs, v} }

type patientFS struct {
	vfs.FS
	volume *Volume
}

func (fs patientFS) open(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	f := &file{volume: fs.volume, patient: category != Compaction && category != Snapshot}
	f.kept = keptEighths[category]
	err := fs.volume.persist(f.patient, func() (err error) {
		f.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(category, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(category, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, opts...) })
}

func (fs patientFS) Link(oldName, newName string) error {
	return fs.volume.persist(true, func() error { return fs.FS.Link(oldName, newName) })
}

func (fs patientFS) Rename(oldName, newName string) error {
	return fs.volume.persist(true, func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs patientFS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.volume.persist(true, func() error { return fs.FS.MkdirAll(dir, perm) })
}

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

type file struct {
	vfs.File
	volume  *Volume
	patient bool
	kept    int64 // From keptEighths.
	allowed int   // Bytes that it may write before it looks at the free space again.
}

func (f *file) Write(p []byte) (written int, err error) {
	err = f.volume.persist(f.patient, func() error {
		if err := f.leaveRoom(len(p) - written); err != nil {
			return err
		}
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	f.volume.wrote(written)
	return written, err
}

func (f *file) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.volume.persist(f.patient, func() (err error) {
		written, err = f.File.WriteAt(p, offset)
		return err
	})
	f.volume.wrote(written)
	return written, err
}

// leaveRoom refuses a write that would take what another needs more.
func (f *file) leaveRoom(bytes int) error {
	const writers = 8 // That may be taking the same room.
	if f.allowed -= bytes; f.kept == 0 || f.allowed >= 0 {
		return nil
	}
	u := f.volume.usage()
	left := u.free - int64(bytes) - u.reserveFile()*f.kept/8
	if !f.patient {
		left -= f.volume.unwritten.Load()
	}
	switch {
	case u.bytes == 0:
		f.allowed = stride
	case left < 0:
		return errKeptForLog
	default:
		f.allowed = int(min(stride, left/writers))
	}
	return nil
}
