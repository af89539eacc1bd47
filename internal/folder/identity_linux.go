package folder

import (
	"errors"

	"golang.org/x/sys/unix"
)

// identityOf identifies an open file, or with a name an entry of an open folder.
// It falls back on the inode alone where there is no birth time. It
// leaves out the device number, which may change at a reboot.
func identityOf(fd int, name string) (identity, error) {
	const flags = unix.AT_EMPTY_PATH | unix.AT_SYMLINK_NOFOLLOW
	var x unix.Statx_t
	err := unix.Statx(fd, name, flags, unix.STATX_INO|unix.STATX_BTIME, &x)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		var s unix.Stat_t
		err = unix.Fstatat(fd, name, &s, flags)
		x = unix.Statx_t{Ino: s.Ino}
	}
	if x.Mask&unix.STATX_BTIME == 0 {
		x.Btime = unix.StatxTimestamp{}
	}
	return hashIdentity(x.Ino, x.Btime.Sec, int64(x.Btime.Nsec)), err
}
