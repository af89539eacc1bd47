package clock

import "golang.org/x/sys/unix"

// awakeClock stands still during a suspend.
const awakeClock = unix.CLOCK_UPTIME_RAW

// readBootClock reads the clock that counts through suspend on this system.
func readBootClock(ts *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, ts) }
