package folder

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// overwrittenName is the folder of the writes that are kept for the operator.
const overwrittenName = "overwritten"

// KeepOverwritten durably writes a file for the operator unless it exists, and returns its path.
func (f *Folder) KeepOverwritten(name string, fill func(io.Writer) error) (string, error) {
	dir := f.path(overwrittenName)
	path := f.fs.PathJoin(dir, name)
	if _, err := f.fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return path, err
	}
	if err := durable.MakeDir(f.fs, dir); err != nil {
		return path, err
	}
	return path, durable.Create(f.fs, path, func(file vfs.File) error {
		w := bufio.NewWriter(file)
		if err := fill(w); err != nil {
			return err
		}
		return w.Flush()
	})
}

// Overwritten counts the files of KeepOverwritten whose names start with prefix.
func (f *Folder) Overwritten(prefix string) int {
	names, _ := f.fs.List(f.path(overwrittenName)) // Most folders have none.
	return len(slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, prefix) || strings.HasSuffix(name, durable.DraftSuffix)
	}))
}

// OverwrittenBefore names the files of KeepOverwritten, unfinished ones too, that start with prefix and are older than a time.
func (f *Folder) OverwrittenBefore(prefix string, before time.Time) []string {
	dir := f.path(overwrittenName)
	names, _ := f.fs.List(dir)
	return slices.DeleteFunc(names, func(name string) bool {
		if !strings.HasPrefix(name, prefix) {
			return true
		}
		info, err := f.fs.Stat(f.fs.PathJoin(dir, name))
		return err != nil || !info.ModTime().Before(before)
	})
}

// RemoveOverwritten removes a file of KeepOverwritten. One that a power loss brings back is still as old.
func (f *Folder) RemoveOverwritten(name string) error {
	return f.fs.RemoveAll(f.fs.PathJoin(f.path(overwrittenName), name))
}
