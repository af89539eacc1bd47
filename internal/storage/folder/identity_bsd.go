//go:build darwin || freebsd || netbsd

package folder

import "golang.org/x/sys/unix"

func identityOf(fd int, name string) (_ sighting, err error) {
	var s unix.Stat_t
	if name == "" {
		err = unix.Fstat(fd, &s)
	} else {
		err = unix.Fstatat(fd, name, &s, unix.AT_SYMLINK_NOFOLLOW)
	}
	seconds, nanos := s.Btim.Unix()
	whole := hashIdentity(s.Ino, seconds, nanos)
	return sighting{whole, whole}, err
}
