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
		err = f.beginOutput()
	}
	if err != nil {
		_ = lock.Close()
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

// Save stores a cursor, once the output so far is on its disk, or has been taken from its pipe or socket.
func (f *File) Save(c *feed.Cursor) error {
	if err := settle(f.out); err != nil {
		return fmt.Errorf("the output: %w", err)
	}
	text, _ := json.Marshal(c) // It has only strings and numbers.
	return durable.WriteFile(vfs.Default, f.path, append(text, '\n'))
}

// Close lets another run take the checkpoint.
// The output must end with a whole line.
func (f *File) Close() {
	_ = os.Remove(f.runningPath()) // If it stays, the next run only begins with an empty line.
	_ = f.lock.Close()
}

// runningPath is that of an empty file, which a run leaves behind only if it is killed.
func (f *File) runningPath() string { return f.path + ".running" }

// beginOutput ends any line that a kill has cut short, since that would spoil the first of this run.
func (f *File) beginOutput() error {
	marker, err := os.OpenFile(f.runningPath(), os.O_CREATE|os.O_EXCL, 0o600)
	killed := errors.Is(err, fs.ErrExist)
	if !killed && err != nil {
		return err
	}
	_ = marker.Close() // It is empty, or nil.
	if f.out == nil || !mayEndMidLine(f.out, killed) {
		return nil
	}
	_, err = f.out.WriteString("\n")
	return err
}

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
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
		return awaitEmpty(out, info.Mode())
	}
	return nil
}

// mayEndMidLine looks at the last byte of a file. No other output shows that, and it may have outlived a killed run.
func mayEndMidLine(out *os.File, killed bool) bool {
	info, err := out.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return killed
	}
	if info.Size() == 0 {
		return false
	}
	last := make([]byte, 1)
	if same, err := os.Open(fmt.Sprintf("/dev/fd/%d", out.Fd())); err == nil { // The output itself may not be read.
		_, _ = same.ReadAt(last, info.Size()-1)
		_ = same.Close()
	}
	return last[0] != '\n'
}
