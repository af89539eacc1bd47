package threads

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readProcFile returns the start of a file of the proc file system, in buf, or nothing. No device is behind such
// a file, so it uses raw system calls: others would wake the runtime's monitor, which costs more than the reading.
func readProcFile(path string, buf []byte) []byte {
	name, err := unix.BytePtrFromString(path)
	if err != nil {
		return nil
	}
	here := unix.AT_FDCWD
	fd, _, errno := unix.RawSyscall(unix.SYS_OPENAT, uintptr(here), uintptr(unsafe.Pointer(name)), unix.O_RDONLY|unix.O_CLOEXEC)
	if errno != 0 {
		return nil
	}
	n, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)))
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
	if errno != 0 {
		return nil
	}
	return buf[:n]
}
