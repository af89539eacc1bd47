package fault

import (
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	errFull = fmt.Errorf("injected fault: %w", syscall.ENOSPC)
	errSync = fmt.Errorf("injected fault: %w", syscall.EIO)
)

// FS returns fs with the disk rules applied to a node's folder. A full disk refuses
// overwrites too, as a copy-on-write file system does.
func (in *Injector) FS(fs vfs.FS, dir string) vfs.FS {
	if in == nil {
		return fs
	}
	return &disk{FS: fs, in: in, used: usedSpace{dir: dir}}
}

type disk struct {
	vfs.FS
	in   *Injector
	used usedSpace
}

func (d *disk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, in: d.in, disk: d}, nil
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.take(0); err != nil {
		return nil, err
	}
	return d.wrap(d.FS.Create(name, category))
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return d.wrap(badFile{f, d.in, name}, err)
}

func (d *disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(oldName, newName, category))
}

func (d *disk) OpenDir(name string) (vfs.File, error) { return d.wrap(d.FS.OpenDir(name)) }

func (d *disk) Unwrap() vfs.FS { return d.FS }

type file struct {
	vfs.File
	in   *Injector
	disk *disk
}

func (f *file) Write(p []byte) (int, error) {
	if err := f.disk.take(int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.take(int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f *file) Preallocate(offset, length int64) error {
	if err := f.disk.take(length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) Sync() error { return f.in.sync(f.File.Sync) }

func (f *file) SyncData() error { return f.in.sync(f.File.SyncData) }

// SyncTo does nothing, which its contract allows. It would otherwise be a way
// around the rules.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// sync applies the rules to one sync. Lifting a delay releases the syncs that
// are waiting it out.
func (in *Injector) sync(sync func() error) error {
	for began := time.Now(); ; {
		now := in.current.Load()
		switch left := now.rules.DiskDelay - time.Since(began); {
		case left > 0:
			select {
			case <-time.After(left):
			case <-now.replaced:
			}
		case now.rules.FailSync:
			return errSync
		case now.rules.SkipSync:
			return nil
		default:
			return sync()
		}
	}
}
