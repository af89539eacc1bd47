package threads

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const longSlice = 50 * time.Millisecond

// giveWay lets any thread that wakes take the core from the calling goroutine at once,
// until it is called with false. Linux 6.12 does that for a thread which asks for longer
// slices, and older kernels ignore the request. A lower priority would also cut the
// thread's share, and it might then starve while it holds a lock.
func giveWay(begun bool) {
	slice := time.Duration(0) // The default.
	if begun {
		runtime.LockOSThread()
		slice = longSlice
	} else {
		defer runtime.UnlockOSThread()
	}
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(0, attr, 0)
	}
}
