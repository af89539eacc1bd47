package link

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/cascade-kv/cascade/internal/auth"
)

// Overhear listens on a node's port before there is a Mesh. It answers nobody, and returns the
// greeting of the first node that calls, or nil if none has when ctx ends. The listener stays open.
func Overhear(ctx context.Context, listener *net.TCPListener, credentials *auth.Credentials) (*Hello, error) {
	m := &Mesh{options: Options{Credentials: credentials}, handshakes: make(slots, minHandshakes)}
	if credentials != nil {
		m.tls = credentials.AcceptTLS(true)
	}
	ctx, stop := context.WithCancel(ctx)
	m.running.Go(func() {
		<-ctx.Done()
		_ = listener.SetDeadline(time.Now()) // If it is closed, Accept has ended too.
	})
	heard := make(chan *Hello, 1)
	var err error
	for err == nil {
		m.handshakes <- struct{}{}
		var tcp net.Conn
		if tcp, err = listener.Accept(); err != nil {
			break
		}
		m.running.Go(func() {
			defer m.handshakes.give()
			if hello, ok := m.overhear(ctx, tcp); ok {
				select {
				case heard <- &hello:
				default:
				}
				stop()
			}
		})
	}
	stop()
	m.running.Wait()
	if close(heard); errors.Is(err, os.ErrDeadlineExceeded) {
		err = listener.SetDeadline(time.Time{})
	}
	return <-heard, err
}

// overhear reads a greeting, and reports whether it is a node's.
func (m *Mesh) overhear(ctx context.Context, tcp net.Conn) (Hello, bool) {
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	defer tcp.Close()
	nc, err := m.secureAccepted(tcp)
	if err != nil {
		return Hello{}, false
	}
	defer nc.Close()
	hello, err := readGreeting[Hello](nc)
	return hello, err == nil && m.identify(nc, &hello) == nil && !hello.Kind.fromClient() && hello.Cluster != ""
}
