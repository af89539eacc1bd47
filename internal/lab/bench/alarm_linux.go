package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm sleeps with the kernel's precision. An idle Go process rounds its own
// timers up to a millisecond, which would be charged to every request.
type alarm struct {
	fd   int
	file *os.File // Nil if the kernel gave no timer.
}

func newAlarm() *alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &alarm{}
	}
	return &alarm{fd: fd, file: os.NewFile(uintptr(fd), "timer")}
}

func (a *alarm) sleep(d time.Duration) {
	if d <= 0 {
		return
	}
	if a.file != nil && unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		var expirations [8]byte
		if _, err := a.file.Read(expirations[:]); err == nil {
			return
		}
	}
	time.Sleep(d)
}

func (a *alarm) close() {
	if a.file != nil {
		a.file.Close()
	}
}
