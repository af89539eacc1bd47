//go:build linux && !race

package state

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const readsCached = true

// readCached reads as much as the kernel's page cache holds from offset on. It
// cannot block, so it skips telling the scheduler.
func readCached(fd uintptr, p []byte, offset int64) int {
	part := unix.Iovec{Base: unsafe.SliceData(p)}
	part.SetLen(len(p))
	n, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&part)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	if errno != 0 {
		return 0
	}
	return int(n)
}
