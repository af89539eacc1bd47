package device

import "golang.org/x/sys/unix"

func bypassCache(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT) }
