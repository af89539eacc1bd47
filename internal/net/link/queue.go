//go:build linux || darwin

package link

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Queue shows the connections that wait for a listener to accept them. The nil Queue shows none.
type Queue struct {
	file *os.File // A listener cannot wait without accepting, but a copy of it can.
	raw  syscall.RawConn
}

// QueueOf returns nil unless it is a plain TCP listener. That keeps listening until its Queue is closed too.
func QueueOf(l net.Listener) (*Queue, error) {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return nil, nil
	}
	file, err := tcp.File()
	if err != nil {
		return nil, err
	}
	raw, err := file.SyscallConn()
	return &Queue{file, raw}, err
}

// Len returns how many wait.
func (q *Queue) Len() (n int) {
	if q != nil {
		_ = q.raw.Control(func(fd uintptr) { n = queued(fd) }) // None waits once it is closed.
	}
	return n
}

// Await returns once a connection waits, or the Queue is closed.
func (q *Queue) Await() {
	if q != nil {
		_ = q.raw.Read(readable) // If it fails, so does Accept.
	}
}

func readable(fd uintptr) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
			return n != 0
		}
	}
}

// Limit sets how many may wait. The kernel ignores further ones, whose clients try again after a second.
func (q *Queue) Limit(connections int) {
	if q != nil {
		_ = q.raw.Control(func(fd uintptr) { _ = unix.Listen(int(fd), connections) }) // It fails only once it is closed.
	}
}

// Close ends Await.
func (q *Queue) Close() error {
	if q == nil {
		return nil
	}
	return q.file.Close()
}
