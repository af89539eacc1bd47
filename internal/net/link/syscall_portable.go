//go:build !linux || race

package link

import "syscall"

// The race detector needs these calls to see that a write precedes its read.

func readNow(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

func writeNow(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }

func setOptionNow(fd, level, option uintptr, value int32) {
	_ = syscall.SetsockoptInt(int(fd), int(level), int(option), int(value))
}
