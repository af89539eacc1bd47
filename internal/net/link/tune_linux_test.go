package link

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/wire"
)

// usedBBR returns a connection that has used BBR. Its other end reads no more.
func usedBBR(t *testing.T) net.Conn {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	t.Cleanup(func() { sender.Close() })
	receiver, err := listener.Accept()
	must(err)
	t.Cleanup(func() { receiver.Close() })
	if setOptions(sender, func(fd int) { err = setCongestion(fd, "bbr") }); err != nil {
		t.Skip("this kernel has no BBR:", err)
	}
	// The reply acknowledges the request, so nothing is left in flight.
	for _, ends := range [][2]net.Conn{{sender, receiver}, {receiver, sender}} {
		_, err = ends[0].Write(make([]byte, 100))
		must(err)
		_, err = io.ReadFull(ends[1], make([]byte, 100))
		must(err)
	}
	return sender
}

// renewed renews a connection, and reports whether BBR began again, with no estimate.
func renewed(t *testing.T, nc net.Conn) (restarted bool) {
	t.Helper()
	setOptions(nc, func(fd int) {
		renewBBR(fd)
		name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		info, err := unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		if err != nil || name != "bbr" {
			t.Fatalf("the connection was left with %q: %v", name, err)
		}
		restarted = info.Bw_lo == 0 && info.Bw_hi == 0
	})
	return restarted
}

func TestRenewalRestartsBBROnlyWithNothingWaiting(t *testing.T) {
	if !renewed(t, usedBBR(t)) {
		t.Error("a connection with nothing waiting was not restarted")
	}
	full := usedBBR(t)
	// On a busy machine, a deadline may pass before the write has begun.
	for unsent, bytes := 0, make([]byte, 64<<20); unsent < chunkBytes; {
		_ = full.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		if _, err := full.Write(bytes); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the socket never filled:", err)
		}
		setOptions(full, func(fd int) { unsent, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQNSD) })
	}
	if renewed(t, full) {
		t.Error("a connection with a backlog was restarted")
	}
}

// keptListener remembers the last connection that it has accepted.
type keptListener struct {
	net.Listener
	last atomic.Pointer[net.TCPConn]
}

func (l *keptListener) Accept() (net.Conn, error) {
	nc, err := l.Listener.Accept()
	if tcp, ok := nc.(*net.TCPConn); ok {
		l.last.Store(tcp)
	}
	return nc, err
}

func TestOnlyAFarPeerOrForwarderGetsRoomForABurst(t *testing.T) {
	var least, usual, most int
	limits, err := os.ReadFile("/proc/sys/net/ipv4/tcp_rmem")
	if _, _ = fmt.Sscan(string(limits), &least, &usual, &most); err != nil || usual >= burstBytes || most < 2*burstBytes {
		t.Skipf("this kernel's receive buffers cannot show it: %q, %v", limits, err)
	}
	n, listener := newTestNet(t), new(keptListener)
	here := n.start("here", "east", func(o *Options) { listener.Listener, o.Listener = o.Listener, listener })
	expect := func(who string, roomy bool) {
		t.Helper()
		var size int
		setOptions(listener.last.Load(), func(fd int) { size, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF) })
		if must(t, err); (size >= burstBytes) != roomy {
			t.Errorf("%s has a receive buffer of %d bytes", who, size)
		}
	}
	exchange(t, n.start("near", "east"), here, wire.Bulk)
	expect("a near peer", false)
	exchange(t, n.start("far", "west"), here, wire.Live) // One small frame must still wake the reader.
	expect("a far peer", true)

	addr, _, _ := n.resolve("here")
	for _, forwarder := range []bool{false, true} {
		c, _, err := DialClient(t.Context(), addr, ClientOptions{Region: "west", Forwarder: forwarder})
		must(t, err)
		expect(fmt.Sprint("a far client that forwards: ", forwarder), forwarder)
		c.Close()
	}
}
