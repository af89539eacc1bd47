package depot

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// Store holds files, whose names are paths with slashes. A file appears whole and durable, or not at all.
// A failure of the storage, also in the middle of a file, is a *fs.PathError. A Store is safe from any goroutine.
type Store interface {
	// String returns the folder or the URL.
	String() string
	// Begin starts a file. With an error it returns no Draft.
	Begin(ctx context.Context, name string) (Draft, error)
	// Create writes a file, or fails with fs.ErrExist. Of two that race, only one succeeds, unless a bucket lacks conditional writes.
	Create(ctx context.Context, name string, data []byte) error
	// Open reads a file, or fails with fs.ErrNotExist.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// Version returns that of a file, or Absent.
	Version(ctx context.Context, name string) (Version, error)
	// List returns the sorted names of the files and folders directly in dir. The top is "".
	List(ctx context.Context, dir string) ([]string, error)
	// ListAfter returns those that sort after a name.
	ListAfter(ctx context.Context, dir, after string) ([]string, error)
	// Remove deletes a file, if it is there.
	Remove(ctx context.Context, name string) error
	// DropDrafts deletes what has been stored of the unfinished files in dir, if stale picks them by the start of their names.
	DropDrafts(ctx context.Context, dir string, stale func(name string) bool) error
	// DropRemoved deletes the versions that the storage has kept of the removed files in dir that sort before a name.
	DropRemoved(ctx context.Context, dir, before string) error
	// Lock turns other writers away, where the storage has locks.
	Lock(Sharing) (unlock func(), err error)
	// Fences reports that the storage has locks or conditional writes. Without them, a write that was held up can replace a later one.
	Fences(ctx context.Context) (bool, error)
}

// Version tells a file from others that have had its name.
type Version string

// Absent is the Version of no file.
const Absent Version = ""

// Sharing says whether other runs may write beside the holder of a lock.
type Sharing bool

// The kinds of lock.
const (
	Alone      Sharing = false
	SideBySide Sharing = true
)

// Draft is a file that is being written. Its caller must call Discard, which does nothing after Commit.
type Draft interface {
	io.Writer
	// Commit stores the file in place of a version. If it finds another, it fails with fs.ErrExist and may be called again.
	// That other can be this very file, if an answer was lost.
	Commit(over Version) error
	Discard()
}

// At returns the store that a folder's path or an s3:// URL names.
func At(place string) (Store, error) {
	switch scheme, rest, isURL := strings.Cut(place, "://"); {
	case place == "":
		return nil, fmt.Errorf("name a folder or an s3:// URL, not %q", place)
	case !isURL:
		return Folder(place), nil
	case scheme == "s3":
		return NewBucket(rest, BucketOptions{Getenv: os.Getenv, MaxStall: maxStall, Patience: patience})
	default:
		return nil, fmt.Errorf("a backup goes in a folder or at an s3:// URL, and %s:// is neither", scheme)
	}
}

// WriteFile replaces a whole file.
func WriteFile(ctx context.Context, s Store, name string, data []byte) error {
	old, err := s.Version(ctx, name)
	if err != nil {
		return err
	}
	return Write(ctx, s, name, data, func(d Draft) error { return d.Commit(old) })
}

// Write gives commit the draft of a whole file.
func Write(ctx context.Context, s Store, name string, data []byte, commit func(Draft) error) error {
	draft, err := s.Begin(ctx, name)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return commit(draft)
}

// RemoveAll deletes the files in dir that pick chooses, in the order of their names.
func RemoveAll(ctx context.Context, s Store, dir string, pick func(name string) bool) error {
	names, err := s.List(ctx, dir)
	for _, name := range names {
		if err == nil && pick(name) {
			err = s.Remove(ctx, path.Join(dir, name))
		}
	}
	return err
}

// Contents lists the top of a store, without what an unused one may have.
func Contents(ctx context.Context, s Store) ([]string, error) {
	names, err := s.List(ctx, "")
	return slices.DeleteFunc(names, func(name string) bool { return isKey(name) || name == "lost+found" || IsDraft(name) }), err
}

// IsDraft reports that a listed file was never finished.
func IsDraft(name string) bool { return strings.HasSuffix(name, durable.DraftSuffix) }

// Path names a file to a person.
func Path(s Store, name string) string { return strings.TrimSuffix(s.String(), "/") + "/" + name }
