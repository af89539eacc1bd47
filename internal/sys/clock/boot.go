package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

func sinceBoot() time.Duration {
	var ts unix.Timespec
	if err := readBootClock(&ts); err != nil {
		panic("clock: the kernel has no clock that counts through suspend: " + err.Error())
	}
	return time.Duration(ts.Nano())
}

func sinceBootAwake() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(awakeClock, &ts); err != nil {
		panic("clock: the kernel has no monotonic clock: " + err.Error())
	}
	return time.Duration(ts.Nano())
}
