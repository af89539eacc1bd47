// Package checkpoint keeps the cursor of `cascade changes` in a file, and never lets that get ahead of the output.
package checkpoint

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// maxBytes is far more than the cursor of the most shards takes.
const maxBytes = 16 << 20

// File is a checkpoint, which one process has at a time.
type File struct {
	Cursor *feed.Cursor // As an earlier run has left it, or nil.

	path string
	out  *os.File
	lock io.Closer
}

// Open takes the checkpoint of a stream that goes to out, which is nil if that is no file.
func Open(path string, out *os.File) (*File, error) {
	if path == "" {
		return nil, errors.New("the name is empty")
	}
	lock, err := vfs.Default.Lock(path + ".lock")
	if _, opening := errors.AsType[*fs.PathError](err); err != nil && !opening {
		err = fmt.Errorf("another run is using %s: %w", path, err)
	}
	if err != nil {
		return nil, err
	}
	f := &File{path: path, out: out, lock: lock}
	if err = f.read(); err == nil {
		err = endLine(out)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *File) read() error {
	text, err := durable.ReadFile(vfs.Default, f.path, maxBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	f.Cursor = new(feed.Cursor)
	if err := json.Unmarshal(text, f.Cursor); err != nil || f.Cursor.Cluster == "" {
		return fmt.Errorf("%s is not a checkpoint; name a file that does not exist to start a new one", f.path)
	}
	return nil
}

// Save stores a cursor, once the output so far is on its disk, or has been taken from its pipe.
func (f *File) Save(c *feed.Cursor) error {
	if err := settle(f.out); err != nil {
		return fmt.Errorf("the output: %w", err)
	}
	text, _ := json.Marshal(c) // It has only strings and numbers.
	return durable.WriteFile(vfs.Default, f.path, append(text, '\n'))
}

// Close lets another run take the checkpoint.
func (f *File) Close() { _ = f.lock.Close() }

func settle(out *os.File) error {
	if out == nil {
		return nil
	}
	info, err := out.Stat()
	switch {
	case err != nil:
		return err
	case info.Mode().IsRegular():
		return out.Sync()
	case info.Mode()&fs.ModeNamedPipe != 0:
		return awaitEmpty(out)
	}
	return nil
}

// endLine ends a line that a crash has left unfinished in the output's file, or that would spoil the next.
func endLine(out *os.File) error {
	info, err := out.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil //nolint:nilerr // The output is no file.
	}
	last := make([]byte, 1)
	if same, err := os.Open(fmt.Sprintf("/dev/fd/%d", out.Fd())); err == nil { // The output itself may not be read.
		_, _ = same.ReadAt(last, info.Size()-1)
		_ = same.Close()
	}
	if last[0] == '\n' {
		return nil
	}
	_, err = out.WriteString("\n")
	return err
}
