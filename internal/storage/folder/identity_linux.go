package folder

import (
	"errors"

	"golang.org/x/sys/unix"
)

// identityOf identifies an open file, or with a name an entry of an open folder.
// It leaves out the device number, which may change at a reboot.
func identityOf(fd int, name string) (sighting, error) {
	const flags = unix.AT_EMPTY_PATH | unix.AT_SYMLINK_NOFOLLOW
	var x unix.Statx_t
	err := unix.Statx(fd, name, flags, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_BTIME, &x)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		var s unix.Stat_t
		err = unix.Fstatat(fd, name, &s, flags)
		x = unix.Statx_t{Ino: s.Ino}
	}
	var mount unix.Statfs_t
	if err == nil {
		err = unix.Fstatfs(fd, &mount)
	}
	return sight(&x, fileSystem(mount.Type)), err
}

// fileSystem is the number by which the kernel names a kind of file system.
type fileSystem uint32

// sight falls back on the inode alone where there is no birth time.
func sight(x *unix.Statx_t, kind fileSystem) sighting {
	var born unix.StatxTimestamp
	if x.Mask&unix.STATX_BTIME != 0 {
		born = x.Btime
	}
	whole := hashIdentity(x.Ino, born.Sec, int64(born.Nsec))
	if born.Sec == 0 || !makesUpInodes(kind, x.Mode&unix.S_IFMT == unix.S_IFDIR) {
		return sighting{whole, whole}
	}
	return sighting{hashIdentity(0, born.Sec, int64(born.Nsec)), whole}
}

// makesUpInodes reports that a file may have another inode number after the next mount.
func makesUpInodes(kind fileSystem, isDir bool) bool {
	switch kind {
	case unix.OVERLAYFS_SUPER_MAGIC:
		return isDir
	case unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC:
		return true
	}
	return false
}
