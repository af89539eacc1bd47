//go:build linux && !race

package link

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, so they skip telling the scheduler. Telling it wakes
// the runtime's monitor thread in a mostly idle process; see journal/links.md.

func readNow(fd uintptr, p []byte) (int, error) { return direct(syscall.SYS_READ, fd, p) }

func writeNow(fd uintptr, p []byte) (int, error) { return direct(syscall.SYS_WRITE, fd, p) }

func direct(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func setOptionNow(fd, level, option uintptr, value int32) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, fd, level, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
