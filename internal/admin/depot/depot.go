// Package depot keeps the files of a backup in a folder or in S3-compatible storage, and can encrypt them.
package depot

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// Store holds files, whose names are paths with slashes. A file appears whole and durable, or not at all.
// A Store is safe from any goroutine.
type Store interface {
	// String returns the folder or the URL.
	String() string
	// Begin starts a file, which will replace any of that name.
	Begin(ctx context.Context, name string) (Draft, error)
	// Create writes a file, or fails with fs.ErrExist. Of two that race, only one succeeds.
	Create(ctx context.Context, name string, data []byte) error
	// Open reads a file, or fails with fs.ErrNotExist.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the sorted names of the files and folders directly in dir. The top is "".
	List(ctx context.Context, dir string) ([]string, error)
	// Remove deletes a file, if it is there.
	Remove(ctx context.Context, name string) error
	// Lock turns other writers away, where the storage has locks.
	Lock(Sharing) (unlock func(), err error)
}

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
	Commit() error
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
		return newBucket(rest)
	default:
		return nil, fmt.Errorf("a backup goes in a folder or at an s3:// URL, and %s:// is neither", scheme)
	}
}

// ReadFile returns a whole file.
func ReadFile(ctx context.Context, s Store, name string) ([]byte, error) {
	file, err := s.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// WriteFile replaces a whole file.
func WriteFile(ctx context.Context, s Store, name string, data []byte) error {
	draft, err := s.Begin(ctx, name)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return draft.Commit()
}

// Contents lists the top of a store, without what an unused one may have.
func Contents(ctx context.Context, s Store) ([]string, error) {
	names, err := s.List(ctx, "")
	return slices.DeleteFunc(names, func(name string) bool { return name == keyName || name == "lost+found" || IsDraft(name) }), err
}

// IsDraft reports that a listed file was never finished.
func IsDraft(name string) bool { return strings.HasSuffix(name, durable.DraftSuffix) }

// Path names a file to a person.
func Path(s Store, name string) string { return strings.TrimSuffix(s.String(), "/") + "/" + name }
