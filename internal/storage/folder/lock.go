package folder

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// memoryLockName stands in for the folder on a file system without descriptors.
const memoryLockName = "cascade-node.lock"

// lock locks the folder itself. A lock file would have to be written into a
// folder that may yet be refused, and could be deleted under a running node.
func lock(fs vfs.FS, dir string) (io.Closer, error) {
	handle, err := fs.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	var held io.Closer = handle
	if fd := handle.Fd(); fd == vfs.InvalidFd {
		handle.Close()
		held, err = fs.Lock(fs.PathJoin(dir, memoryLockName))
	} else if err = unix.Flock(int(fd), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		handle.Close()
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, ErrInUse
	}
	return held, err
}
