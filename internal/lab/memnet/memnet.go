// Package memnet is a network in memory, for tests in the virtual time of testing/synctest.
// That time stands still while any goroutine waits for a real socket.
package memnet

import (
	"context"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/grpc/test/bufconn"
)

// bufferBytes is what a connection holds in each direction, before a write waits.
const bufferBytes = 64 << 10

// Network has listeners at addresses of its own. Its zero value is ready. The kernel knows nothing of
// its connections, so code that asks about one, as for a hang-up behind unread input, learns nothing.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*bufconn.Listener
}

type listener struct {
	*bufconn.Listener
	addr net.Addr
}

func (l listener) Addr() net.Addr { return l.addr }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return conn{accepted}, nil
}

// conn reports a read's deadline with the error of package net, which bufconn does not.
type conn struct{ net.Conn }

func (c conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if os.IsTimeout(err) {
		err = os.ErrDeadlineExceeded
	}
	return n, err
}

// Listen listens at a new address, until the test ends.
func (n *Network) Listen(t testing.TB) net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners == nil {
		n.listeners = map[string]*bufconn.Listener{}
	}
	l := listener{bufconn.Listen(bufferBytes), &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + len(n.listeners)}}
	n.listeners[l.addr.String()] = l.Listener
	t.Cleanup(func() { l.Close() })
	return l
}

// Connect returns once the listener at addr has accepted.
func (n *Network) Connect(ctx context.Context, addr string) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[addr]
	n.mu.Unlock()
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	return l.DialContext(ctx)
}
