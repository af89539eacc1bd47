package folder

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// overwrittenName is the folder of the writes that are kept for the operator. Only the
// operator removes them.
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
