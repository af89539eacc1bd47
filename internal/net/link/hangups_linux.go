package link

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Watcher tells which of many connections show a Sign, whether or not anything reads them. One goroutine at a time uses it.
type Watcher struct {
	sign   Sign
	poll   *int // The epoll descriptor, which is closed once nothing refers to it.
	events [64]unix.EpollEvent
}

// NewWatcher returns one that watches no connection yet.
func NewWatcher(sign Sign) *Watcher { return &Watcher{sign: sign} }

var epollEvents = [...]uint32{HangUp: unix.EPOLLRDHUP | unix.EPOLLONESHOT, Input: unix.EPOLLIN | unix.EPOLLET}

// Watch has Collect report a connection, until this end closes it.
func (h *Watcher) Watch(nc net.Conn, id WatchID) (err error) {
	if h.poll == nil {
		fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return fmt.Errorf("watch for hang-ups: %w", err)
		}
		h.poll = &fd
		runtime.AddCleanup(h, func(fd int) { _ = unix.Close(fd) }, fd)
	}
	event := unix.EpollEvent{Events: epollEvents[h.sign], Fd: int32(id), Pad: int32(id >> 32)}
	withSocket(nc, func(fd int) { err = unix.EpollCtl(*h.poll, unix.EPOLL_CTL_ADD, fd, &event) })
	runtime.KeepAlive(h)
	return os.NewSyscallError("watch for a hang-up", err)
}

// Collect reports the signs since its last call, in the order in which they came. It does not wait.
func (h *Watcher) Collect(report func(WatchID)) {
	for h.poll != nil {
		n, err := unix.EpollWait(*h.poll, h.events[:], 0)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			panic(os.NewSyscallError("epoll_wait", err)) // Only a bad argument does that.
		}
		for _, event := range h.events[:n] {
			report(WatchID(uint32(event.Fd)) | WatchID(event.Pad)<<32)
		}
		if n < len(h.events) {
			return
		}
	}
}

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

func queued(listener uintptr) int {
	info, err := unix.GetsockoptTCPInfo(int(listener), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Unacked)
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

// Close ends Await.
func (q *Queue) Close() error {
	if q == nil {
		return nil
	}
	return q.file.Close()
}
