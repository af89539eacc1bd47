package folder

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// ErrCopied reports a file that is not the one whose identity was recorded.
var ErrCopied = errors.New("was copied, restored or replaced")

// identity is a hash of a file's inode and birth time. A copy has another. It is zero for a
// file that is missing, or in memory.
type identity uint64

func hashIdentity(inode uint64, bornSeconds, bornNanos int64) identity {
	return identity(xxh3.Hash(fmt.Append(nil, inode, bornSeconds, bornNanos)))
}

// sighting is what a file's identity is now.
type sighting struct {
	lasting identity // The one to record. It leaves out an inode number that a mount makes up.
	whole   identity // Earlier releases recorded this one everywhere.
}

func (s sighting) is(recorded identity) bool { return recorded == s.lasting || recorded == s.whole }

// File names a file or a folder whose identity matters.
type File struct {
	Path string
	// Entry, if set, is a name in the folder at Path. It may be missing, and is not followed if it is a link.
	Entry string
}

// withDescriptor calls use with a descriptor of a file, unless that is in memory.
func withDescriptor(fs vfs.FS, path string, use func(fd int) error) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	if fd := file.Fd(); fd != vfs.InvalidFd {
		err = use(int(fd))
	}
	return errors.Join(err, file.Close())
}

func (f File) identify(fs vfs.FS) (now sighting, err error) {
	err = withDescriptor(fs, f.Path, func(fd int) error {
		found, err := identityOf(fd, f.Entry)
		if errors.Is(err, unix.ENOENT) {
			return nil
		}
		now = found
		return err
	})
	return now, err
}

// Link durably makes the entry a symbolic link, if it is missing and the file system has links.
// Old files that are copied over a folder, as by `cp -a`, keep the identities of the ones that they
// overwrite. A link cannot be overwritten, so such a copy replaces it. A change of owner does not.
func (f File) Link(fs vfs.FS, target string) error {
	return withDescriptor(fs, f.Path, func(fd int) error {
		_ = unix.Symlinkat(target, fd, f.Entry)
		return durable.SyncDir(fs, f.Path)
	})
}

// Fingerprint returns a text by which Unchanged knows these files. No copy of them has it.
func Fingerprint(fs vfs.FS, files ...File) (text []byte, err error) {
	for _, file := range files {
		now, err := file.identify(fs)
		if err != nil {
			return nil, err
		}
		text = fmt.Appendf(text, "%016x\n", now.lasting)
	}
	return text, nil
}

// Unchanged reports that the files are the very ones that had this Fingerprint.
func Unchanged(fs vfs.FS, fingerprint []byte, files ...File) (bool, error) {
	lines := strings.Fields(string(fingerprint))
	same := len(lines) == len(files)
	for i, file := range files {
		now, err := file.identify(fs)
		if err != nil {
			return false, err
		}
		if same {
			recorded, err := strconv.ParseUint(lines[i], 16, 64)
			same = err == nil && now.is(identity(recorded))
		}
	}
	return same, nil
}
