//go:build linux && !race

package state

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const readsCached = true

// readCached fills p from the kernel's page cache, or says why not. It
// cannot block, so it skips telling the scheduler.
func readCached(fd uintptr, p []byte, offset int64) cachedRead {
	part := unix.Iovec{Base: unsafe.SliceData(p)}
	part.SetLen(len(p))
	n, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&part)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	switch {
	case errno == 0 && int(n) == len(p):
		return wasCached
	case errno == 0 || errno == syscall.EAGAIN:
		return notCached
	}
	return cannotTell
}
