//go:build linux && !race

package poll

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls cannot block, so they skip telling the scheduler. Telling it wakes
// the runtime's monitor thread in a mostly idle process; see journal/links.md.

// ReadNow reads from a socket that does not block.
func ReadNow(fd uintptr, p []byte) (int, error) { return receiveNow(fd, p, 0) }

// WriteNow writes to a socket that does not block.
func WriteNow(fd uintptr, p []byte) (int, error) {
	return direct(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
}

func receiveNow(fd uintptr, p []byte, flags int) (int, error) {
	return direct(unix.SYS_RECVFROM, fd, p, flags)
}

func direct(call, fd uintptr, p []byte, flags int) (int, error) {
	for {
		switch n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(flags), 0, 0); errno {
		case 0:
			return int(n), nil
		case unix.EINTR:
		default:
			return 0, errno
		}
	}
}
