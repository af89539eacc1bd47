package devclustertest

import (
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/placement"
)

// copyBytes is the most that io.Copy writes at once.
const copyBytes = 32 << 10

// Relay stands for a network that can keep what clients send, and deliver it long after.
type Relay struct {
	// Layout is the cluster's, with the relay's addresses in place of the nodes'.
	Layout *placement.Layout

	held   sync.RWMutex
	open   sync.WaitGroup
	uplink *rate.Limiter
}

// NewRelay listens on loopback for each node, until the test ends.
func NewRelay(t testing.TB, layout *placement.Layout) *Relay {
	t.Helper()
	own := *layout
	own.Nodes = slices.Clone(layout.Nodes)
	r := &Relay{Layout: &own, uplink: rate.NewLimiter(rate.Inf, copyBytes)}
	for i, node := range layout.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		own.Nodes[i].Addr = listener.Addr().String()
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				r.open.Go(func() { r.carry(client, node.Addr) })
			}
		}()
	}
	return r
}

// Hold keeps all that clients send from now on. Call deliver once they have hung up. It
// returns when the nodes have read it all.
func (r *Relay) Hold() (deliver func()) {
	r.held.Lock()
	return func() {
		r.held.Unlock()
		r.open.Wait()
	}
}

// Narrow makes all that clients send share a link of this speed.
func (r *Relay) Narrow(bytesPerSecond rate.Limit) { r.uplink.SetLimit(bytesPerSecond) }

func (r *Relay) carry(client net.Conn, addr string) {
	defer client.Close()
	node, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer node.Close()
	go func() {
		_, _ = io.Copy(heldWriter{node, r}, client)
		_ = node.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(client, node)
	_, _ = io.Copy(io.Discard, node)
}

type heldWriter struct {
	to io.Writer
	*Relay
}

func (w heldWriter) Write(p []byte) (int, error) {
	time.Sleep(w.uplink.ReserveN(time.Now(), len(p)).Delay())
	w.held.RLock()
	defer w.held.RUnlock()
	return w.to.Write(p)
}
