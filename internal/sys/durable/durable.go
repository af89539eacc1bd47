// Package durable holds the file operations that must survive power loss.
package durable

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DraftSuffix ends the name of a file that Create has not finished.
const DraftSuffix = ".draft"

// SyncDir makes the names in dir durable.
func SyncDir(fs vfs.FS, dir string) error {
	f, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MakeDir durably creates dir and any missing parents.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// Create replaces the file at path with what fill writes. After a crash the
// name holds the old file or all of the new.
func Create(fs vfs.FS, path string, fill func(vfs.File) error) error {
	draft := path + DraftSuffix
	f, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = fill(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fs.Rename(draft, path)
	}
	if err != nil {
		_ = fs.Remove(draft) // Only to give the space back.
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// WriteFile is Create with fixed contents.
func WriteFile(fs vfs.FS, path string, contents []byte) error {
	return Create(fs, path, func(f vfs.File) error {
		_, err := f.WriteAt(contents, 0)
		return err
	})
}

// ReadFile returns up to limit bytes of the file at path.
func ReadFile(fs vfs.FS, path string, limit int64) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, limit))
}
