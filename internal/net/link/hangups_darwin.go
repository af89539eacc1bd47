package link

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Watcher tells which of many connections show a Sign, whether or not anything reads them. One goroutine at a time uses it.
type Watcher struct {
	sign   Sign
	queue  *int            // The kqueue descriptor, which is closed once nothing refers to it.
	ids    map[int]WatchID // By descriptor.
	events [64]unix.Kevent_t
}

// NewWatcher returns one that watches no connection yet.
func NewWatcher(sign Sign) *Watcher { return &Watcher{sign: sign, ids: map[int]WatchID{}} }

// Watch has Collect report a connection, until this end closes it.
func (h *Watcher) Watch(nc net.Conn, id WatchID) (err error) {
	if h.queue == nil {
		fd, err := unix.Kqueue()
		if err != nil {
			return fmt.Errorf("watch for hang-ups: %w", err)
		}
		h.queue = &fd
		runtime.AddCleanup(h, func(fd int) { _ = unix.Close(fd) }, fd)
	}
	change := unix.Kevent_t{Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR}
	if h.sign == HangUp { // Input would give it an earlier place in the order.
		change.Fflags, change.Data = unix.NOTE_LOWAT, math.MaxInt32
	}
	withSocket(nc, func(fd int) {
		change.Ident, h.ids[fd] = uint64(fd), id
		_, err = unix.Kevent(*h.queue, []unix.Kevent_t{change}, nil, nil)
	})
	runtime.KeepAlive(h)
	return os.NewSyscallError("watch for a hang-up", err)
}

// Collect reports the signs since its last call, in the order in which they came. It does not wait.
func (h *Watcher) Collect(report func(WatchID)) {
	for n := len(h.events); h.queue != nil && n == len(h.events); {
		n = readyEvents(*h.queue, nil, h.events[:])
		for _, event := range h.events[:n] {
			if h.sign == Input || event.Flags&unix.EV_EOF != 0 {
				report(h.ids[int(event.Ident)])
			}
		}
	}
}

func readyEvents(queue int, changes, events []unix.Kevent_t) int {
	for {
		if n, err := unix.Kevent(queue, changes, events, &unix.Timespec{}); err == nil {
			return n
		} else if !errors.Is(err, unix.EINTR) {
			panic(os.NewSyscallError("kevent", err)) // Only a bad argument does that.
		}
	}
}

func queued(listener uintptr) int {
	if !readable(listener) {
		return 0
	}
	queue, err := unix.Kqueue()
	if err != nil {
		return math.MaxInt16 // Too many is safe.
	}
	defer unix.Close(queue)
	var event [1]unix.Kevent_t
	readyEvents(queue, []unix.Kevent_t{{Ident: uint64(listener), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD}}, event[:])
	return int(event[0].Data)
}
