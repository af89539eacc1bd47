package link

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"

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

func queued(listener uintptr) int {
	info, err := unix.GetsockoptTCPInfo(int(listener), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Unacked)
}
