package poll

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	endEvents     = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	watchedEvents = unix.EPOLLIN | unix.EPOLLPRI | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	eventsAtOnce  = 256
)

// loop has an epoll set of brisk sockets, and one of thin ones. The runtime wakes a goroutine for each.
// It sees the thin set through a third, the shutter, which is closed while a timer takes its place.
type loop struct {
	brisk, thin, shutter, timer int

	duty    duty
	looking sync.RWMutex // Read-locked while events are in hand, for Sweep.

	mu      sync.Mutex
	sockets []*Socket // By descriptor.
}

var (
	starting sync.Mutex
	running  *loop // It never changes once there is a Socket.
)

// start returns nil if the process is out of descriptors. The next call then tries again.
func start() *loop {
	starting.Lock()
	defer starting.Unlock()
	if running != nil {
		return running
	}
	l := new(loop)
	var errs [5]error
	var watched int
	l.brisk, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.thin, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.shutter, errs[2] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.timer, errs[3] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	watched, errs[4] = unix.FcntlInt(uintptr(l.brisk), unix.F_DUPFD_CLOEXEC, 0)
	if errors.Join(errs[:]...) != nil || unix.SetNonblock(l.brisk, true) != nil || unix.SetNonblock(l.shutter, true) != nil ||
		unix.EpollCtl(l.shutter, unix.EPOLL_CTL_ADD, l.thin, &unix.EpollEvent{Events: unix.EPOLLIN}) != nil {
		for _, fd := range []int{l.brisk, l.thin, l.shutter, l.timer, watched} {
			_ = unix.Close(fd) // One that was not opened is -1.
		}
		return nil
	}
	running = l
	latecomers.Lock()
	latecomers.loop, latecomers.set = l, l.brisk
	latecomers.Unlock()
	go l.watchBrisk(watched)
	go l.watchThin()
	return l
}

// Adopt moves a connection to the loop and closes tcp, which nobody else may be using. If
// it cannot, it returns nil and leaves tcp as it was.
func Adopt(tcp *net.TCPConn, pace Pace) *Socket {
	l, s := start(), &Socket{local: tcp.LocalAddr(), remote: tcp.RemoteAddr(), pace: pace, in: direction{ready: true}}
	raw, err := tcp.SyscallConn()
	if l == nil || err != nil {
		return nil
	}
	// Only closing its descriptor makes the runtime stop waking for a socket.
	if raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return nil
	}
	if l.enrol(s.fd, s); watch(l.brisk, s.fd) != nil {
		s.free()
		return nil
	}
	if tcp.Close() != nil { // Somebody has meant to end it.
		_ = s.Close()
	}
	return s
}

func watch(set, fd int) error {
	return unix.EpollCtl(set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: watchedEvents, Fd: int32(fd)})
}

func (l *loop) enrol(fd int, s *Socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if missing := fd + 1 - len(l.sockets); missing > 0 {
		l.sockets = append(l.sockets, make([]*Socket, missing)...)
	}
	l.sockets[fd] = s
}

func (l *loop) find(fd int32) *Socket {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sockets[fd]
}

// free closes the descriptor. An event that is still in hand may reach its next owner, and at worst keeps that one from parking.
func (s *Socket) free() {
	running.enrol(s.fd, nil)
	_ = unix.Close(s.fd) // It is gone either way.
}

// waitable hands a descriptor to the runtime's poller.
func waitable(fd int) syscall.RawConn {
	raw, err := os.NewFile(uintptr(fd), "poll").SyscallConn()
	mustWork(err)
	return raw
}

// mustWork takes the result of a call that only a bad argument can fail.
func mustWork(err error) {
	if err != nil {
		panic("poll: " + err.Error())
	}
}

func (l *loop) watchThin() {
	w, shutter, timer := watcher{loop: l, set: l.thin}, waitable(l.shutter), waitable(l.timer)
	for {
		mustWork(shutter.Read(func(uintptr) bool { w.look(); return w.crowd.dense }))
		l.setShutter(0, tick)
		mustWork(timer.Read(func(fd uintptr) bool {
			var ticks uint64 // The kernel sets the timer again only once this has been read.
			_, _, _ = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&ticks)), unsafe.Sizeof(ticks))
			w.look()
			return !w.crowd.dense
		}))
		l.setShutter(unix.EPOLLIN, 0)
	}
}

// setShutter sets which events pass the shutter, and the timer's period.
func (l *loop) setShutter(events uint32, period time.Duration) {
	every := unix.NsecToTimespec(int64(period))
	mustWork(unix.EpollCtl(l.shutter, unix.EPOLL_CTL_MOD, l.thin, &unix.EpollEvent{Events: events}))
	mustWork(unix.TimerfdSettime(l.timer, 0, &unix.ItimerSpec{Interval: every, Value: every}, nil))
}

// watcher is the goroutine of one set.
type watcher struct {
	*loop
	set    int
	crowd  crowd
	events [eventsAtOnce]unix.EpollEvent
	ready  []func()
	serves bool     // See duty.
	kept   []func() // For serveAtOnce.
}

// latecomers is the watcher of lookAgain.
var latecomers struct {
	sync.Mutex
	watcher
}

// lookAgain queues the brisk connections whose input has come during a turn. The runtime would look only once it had nothing else to do.
func lookAgain() {
	if latecomers.TryLock() {
		defer latecomers.Unlock()
		if latecomers.loop != nil {
			latecomers.look()
		}
	}
}

// Sweep notices all input that has come, so that InputSince can date what comes later.
func Sweep() {
	starting.Lock()
	l := running
	if starting.Unlock(); l == nil {
		return
	}
	began := clock.Now()
	for _, set := range []int{l.brisk, l.thin} {
		w := watcher{loop: l, set: set}
		w.look()
	}
	l.looking.Lock() // Another watcher may have taken some of the events.
	defer l.looking.Unlock()
	sweptAt.Store(max(sweptAt.Load(), int64(began)))
}

// look starts the work of every socket that is ready. It does not wait.
func (w *watcher) look() {
	w.looking.RLock()
	defer w.looking.RUnlock()
	for more := true; more; {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.set), uintptr(unsafe.Pointer(&w.events)), eventsAtOnce, 0, 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			mustWork(errno)
		}
		now := clock.Now()
		for _, event := range w.events[:n] {
			if s := w.find(event.Fd); s != nil {
				w.notice(s, event.Events, now, w.serves && n <= fewReady)
			}
		}
		w.crowd.hear(int(n), now)
		more = n == eventsAtOnce
	}
	for _, ready := range w.ready {
		ready()
	}
	clear(w.ready)
	w.ready = w.ready[:0]
}

func (w *watcher) notice(s *Socket, events uint32, now shard.Instant, atOnce bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.urgent = s.urgent || events&unix.EPOLLPRI != 0
	if s.ended = s.ended || events&endEvents != 0; events&(unix.EPOLLOUT|endEvents) != 0 {
		s.out.ready = true
		s.out.wake()
	}
	if events&(unix.EPOLLIN|endEvents) == 0 || s.closed {
		return
	}
	if s.pace == ByTicks && !s.in.ready && s.habit.hear(now) {
		w.move(s)
	}
	s.in.readySince, s.in.ready = s.in.since(), true
	s.in.wake()
	switch {
	case s.resume == nil:
	case atOnce && s.atOnce != nil:
		w.kept = append(w.kept, s.atOnce)
	default:
		w.ready = append(w.ready, s.resume)
	}
	s.resume = nil
}

// move puts an open socket in the set that its habit calls for. It needs the socket's lock.
func (l *loop) move(s *Socket) {
	from, to := l.thin, l.brisk
	if s.habit.thin {
		from, to = to, from
	}
	if watch(to, s.fd) != nil {
		s.habit.thin = !s.habit.thin
		return
	}
	mustWork(unix.EpollCtl(from, unix.EPOLL_CTL_DEL, s.fd, nil))
}
