package folder

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/folder/durable"
)

// linkName is a symbolic link whose identity each boot records. Old files that are copied
// over the folder, as by `cp -a`, keep the identities of the ones that they overwrite. A
// link cannot be overwritten, so such a copy replaces it. A change of owner does not.
const linkName = "boots.link"

// inFolder calls use with a descriptor of the folder, unless that is in memory.
func (f *Folder) inFolder(use func(fd int) error) error {
	dir, err := f.fs.Open(f.dir)
	if err != nil {
		return err
	}
	if fd := dir.Fd(); fd != vfs.InvalidFd {
		err = use(int(fd))
	}
	return errors.Join(err, dir.Close())
}

// identifyLink returns zero if there is no link.
func (f *Folder) identifyLink() (id identity, err error) {
	err = f.inFolder(func(fd int) error {
		found, err := identityOf(fd, linkName)
		if errors.Is(err, unix.ENOENT) {
			return nil
		}
		id = found
		return err
	})
	return id, err
}

// makeLink durably creates the link, if it is missing and the file system has links.
func (f *Folder) makeLink() (identity, error) {
	err := f.inFolder(func(fd int) error {
		_ = unix.Symlinkat(bootsName, fd, linkName)
		return durable.SyncDir(f.fs, f.dir)
	})
	if err != nil {
		return 0, err
	}
	return f.identifyLink()
}
