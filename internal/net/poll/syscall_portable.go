//go:build !linux || race

package poll

import (
	"errors"
	"syscall"
)

// The race detector needs these calls to see that a write precedes its read.

// ReadNow reads from a socket that does not block.
func ReadNow(fd uintptr, p []byte) (int, error) {
	return uninterrupted(func() (int, error) { return syscall.Read(int(fd), p) })
}

// WriteNow writes to a socket that does not block.
func WriteNow(fd uintptr, p []byte) (int, error) {
	return uninterrupted(func() (int, error) { return syscall.Write(int(fd), p) })
}

func receiveNow(fd uintptr, p []byte, flags int) (int, error) {
	return uninterrupted(func() (n int, err error) {
		n, _, err = syscall.Recvfrom(int(fd), p, flags)
		return n, err
	})
}

func uninterrupted(call func() (int, error)) (int, error) {
	for {
		if n, err := call(); !errors.Is(err, syscall.EINTR) {
			return max(n, 0), err
		}
	}
}
