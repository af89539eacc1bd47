package depot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// Folder is a Store in the file system. The first write makes it.
type Folder string

func (f Folder) String() string { return string(f) }

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

type folderDraft struct {
	*os.File
	path string
}

func (f Folder) begin(name string) (folderDraft, error) {
	path := f.path(name)
	if err := durable.MakeDir(vfs.Default, filepath.Dir(path)); err != nil {
		return folderDraft{}, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+durable.DraftSuffix)
	return folderDraft{file, path}, err
}

// Begin implements Store.
func (f Folder) Begin(_ context.Context, name string) (Draft, error) {
	draft, err := f.begin(name)
	if err != nil {
		return nil, err
	}
	return draft, nil
}

// Commit looks and renames in two steps, so only a lock keeps other runs from coming between them.
func (d folderDraft) Commit(over Version) error {
	if err := d.Sync(); err != nil {
		return err
	}
	if found, err := versionAt(d.path); err != nil || found != over {
		return cmp.Or[error](err, &fs.PathError{Op: "write", Path: d.path, Err: fs.ErrExist})
	}
	return d.publish(os.Rename)
}

func (d folderDraft) publish(giveName func(draft, path string) error) error {
	if err := d.Close(); err != nil {
		return err
	}
	if err := giveName(d.Name(), d.path); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(d.path))
}

func (d folderDraft) Discard() {
	_ = d.Close()
	_ = os.Remove(d.Name())
}

// Create implements Store. A link, unlike a rename, fails if the name is taken.
func (f Folder) Create(_ context.Context, name string, data []byte) error {
	draft, err := f.begin(name)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	if err := draft.Sync(); err != nil {
		return err
	}
	return draft.publish(os.Link)
}

// Open implements Store.
func (f Folder) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(f.path(name))
}

// Version implements Store.
func (f Folder) Version(_ context.Context, name string) (Version, error) {
	return versionAt(f.path(name))
}

func versionAt(path string) (Version, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Absent, unlessAbsent(err)
	}
	return Version(fmt.Sprint(info.Size(), info.ModTime().UnixNano())), nil
}

// List implements Store.
func (f Folder) List(_ context.Context, dir string) (names []string, _ error) {
	entries, err := os.ReadDir(f.path(dir))
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, unlessAbsent(err)
}

// ListAfter implements Store.
func (f Folder) ListAfter(ctx context.Context, dir, after string) ([]string, error) {
	names, err := f.List(ctx, dir)
	return slices.DeleteFunc(names, func(name string) bool { return name <= after }), err
}

// Remove implements Store.
func (f Folder) Remove(_ context.Context, name string) error {
	return unlessAbsent(os.Remove(f.path(name)))
}

// DropDrafts implements Store.
func (f Folder) DropDrafts(ctx context.Context, dir string, stale func(name string) bool) error {
	return RemoveAll(ctx, f, dir, func(name string) bool { return IsDraft(name) && stale(name) })
}

// DropRemoved implements Store.
func (Folder) DropRemoved(context.Context, string, string) error { return nil }

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Lock implements Store.
func (f Folder) Lock(sharing Sharing) (unlock func(), _ error) {
	if err := durable.MakeDir(vfs.Default, f.path("")); err != nil {
		return nil, err
	}
	folder, err := OpenLocked(string(f), os.O_RDONLY, sharing)
	return func() { _ = folder.Close() }, err
}

// Fences implements Store.
func (f Folder) Fences(context.Context) (bool, error) {
	folder, err := os.Open(string(f))
	if err != nil {
		return false, err
	}
	defer folder.Close()
	return unix.Flock(int(folder.Fd()), unix.LOCK_UN) == nil, nil // Taking a lock could turn another run away.
}

// LockedFile is a file or folder that this run holds.
type LockedFile struct{ *os.File }

// Close unlocks it first. A child process that is just starting shares the descriptor, and would keep the lock.
func (f *LockedFile) Close() error {
	if f == nil {
		return os.ErrInvalid
	}
	_ = unix.Flock(int(f.Fd()), unix.LOCK_UN)
	return f.File.Close()
}

// OpenLocked opens a file or folder, unless another run is writing it.
func OpenLocked(path string, flag int, sharing Sharing) (*LockedFile, error) {
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	how := unix.LOCK_EX
	if sharing == SideBySide {
		how = unix.LOCK_SH
	}
	// Some network file systems have no locks, and are still good places for a backup.
	if errors.Is(unix.Flock(int(file.Fd()), how|unix.LOCK_NB), unix.EWOULDBLOCK) {
		file.Close()
		return nil, fmt.Errorf("another run is writing %s", path)
	}
	return &LockedFile{file}, nil
}
