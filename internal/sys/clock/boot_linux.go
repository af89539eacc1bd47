package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// awakeClock stands still during a suspend.
const awakeClock = unix.CLOCK_MONOTONIC

// readBootClock reads the clock that counts through suspend on this system. The call
// cannot block, and telling the scheduler of it would wake the runtime's monitor.
func readBootClock(ts *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(ts)), 0); errno != 0 {
		return errno
	}
	return nil
}
