//go:build linux && !race

package link

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setOptionNow does not tell the scheduler, as poll.ReadNow does not.
func setOptionNow(fd, level, option uintptr, value int32) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, fd, level, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
