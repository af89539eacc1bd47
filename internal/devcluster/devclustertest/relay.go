package devclustertest

import (
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
)

// Relay stands for a network that can keep what clients send, and deliver it long after.
type Relay struct {
	// Layout is the cluster's, with the relay's addresses in place of the nodes'.
	Layout *placement.Layout

	held sync.RWMutex
	open sync.WaitGroup
}

// NewRelay listens on loopback for each node, until the test ends.
func NewRelay(t testing.TB, layout *placement.Layout) *Relay {
	t.Helper()
	own := *layout
	own.Nodes = slices.Clone(layout.Nodes)
	r := &Relay{Layout: &own}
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

func (r *Relay) carry(client net.Conn, addr string) {
	defer client.Close()
	node, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer node.Close()
	go func() {
		_, _ = io.Copy(heldWriter{node, &r.held}, client)
		_ = node.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(client, node)
	_, _ = io.Copy(io.Discard, node)
}

type heldWriter struct {
	to   io.Writer
	held *sync.RWMutex
}

func (w heldWriter) Write(p []byte) (int, error) {
	w.held.RLock()
	defer w.held.RUnlock()
	return w.to.Write(p)
}
