//go:build !linux || race

package link

import "syscall"

func setOptionNow(fd, level, option uintptr, value int32) {
	_ = syscall.SetsockoptInt(int(fd), int(level), int(option), int(value))
}
