//go:build darwin || freebsd || netbsd

package folder

import "golang.org/x/sys/unix"

func identityOf(fd int, name string) (_ identity, err error) {
	var s unix.Stat_t
	if name == "" {
		err = unix.Fstat(fd, &s)
	} else {
		err = unix.Fstatat(fd, name, &s, unix.AT_SYMLINK_NOFOLLOW)
	}
	seconds, nanos := s.Btim.Unix()
	return hashIdentity(s.Ino, seconds, nanos), err
}
