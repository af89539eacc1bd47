package clock

import "golang.org/x/sys/unix"

// readBootClock reads the clock that counts through suspend on this system.
func readBootClock(ts *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, ts) }
