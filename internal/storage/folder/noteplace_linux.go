package folder

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// checkInMemory refuses a place on a disk, where an old note could outlast the power or go back with a volume.
func checkInMemory(dir string) error {
	var mount unix.Statfs_t
	if err := unix.Statfs(dir, &mount); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if kind := fileSystem(mount.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not a tmpfs", dir)
	}
	return nil
}
