package link

import (
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/wire"
)

// lossyListener can make the kernel discard every packet for its sockets, which
// is what a real partition looks like to the other end's TCP.
type lossyListener struct {
	*net.TCPListener
	mu       sync.Mutex
	accepted []*net.TCPConn
}

func (l *lossyListener) Accept() (net.Conn, error) {
	c, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accepted = append(l.accepted, c)
	return c, nil
}

// keep sets how many bytes of each packet get through.
func (l *lossyListener) keep(t *testing.T, bytes uint32) {
	filter := func(fd int) {
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: bytes}}
		if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program); err != nil {
			t.Skipf("socket filters are not available: %v", err)
		}
	}
	raw, err := l.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { filter(int(fd)) }))
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.accepted {
		setOptions(c, filter)
	}
}

func TestLaneRedialsRatherThanWaitOutARealPartition(t *testing.T) {
	n := newTestNet(t)
	listener := &lossyListener{TCPListener: listen(t).(*net.TCPListener)}
	a, b := n.start("a", "east"), n.start("b", "east", func(o *Options) { o.Listener = listener })
	exchange(t, a, b, wire.Control)

	listener.keep(t, 0)
	eventually(t, "the lane gives up", func() bool {
		a.Send("b", wire.Control, nil)
		return !connected(&a.peer("b").out[wire.Control])
	})
	a.Send("b", wire.Control, nil)
	expectNone(t, b.frames)

	listener.keep(t, 1<<20)
	healed := time.Now()
	eventually(t, "frames flow again", func() bool {
		a.Send("b", wire.Control, nil)
		return len(b.frames) > 0
	})
	t.Logf("frames flowed %v after healing", time.Since(healed))
	expectNone(t, a.downs)
	expectNone(t, b.downs)
}
