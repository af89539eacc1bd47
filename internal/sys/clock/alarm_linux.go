package clock

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelAlarm makes only raw system calls, since any other wakes the runtime's monitor.
type kernelAlarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns an Alarm that is not set.
func NewAlarm() Alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeAlarm()
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	return kernelAlarm{file, raw}
}

func (a kernelAlarm) Set(after time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // It fails only after Close.
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(after, 1)))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	})
}

func (a kernelAlarm) Wait() bool { return a.raw.Read(hasRung) == nil }
func (a kernelAlarm) Close()     { a.file.Close() }

func hasRung(fd uintptr) bool {
	var rings uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
	return errno == 0
}
