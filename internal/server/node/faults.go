package node

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/resolve"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// cuts applies a test's fault rules to the mesh.
type cuts struct{ *fault.Injector }

func networkFaults(in *fault.Injector) link.Faults {
	if in == nil {
		return nil
	}
	return cuts{in}
}

func (c cuts) Mute(to shard.NodeID) bool {
	rules := c.Rules()
	return to == link.Clients && rules.MuteClients || slices.Contains(rules.MuteTo, to)
}

func (c cuts) Deaf(from shard.NodeID) bool {
	rules := c.Rules()
	return from == link.Clients && rules.DeafClients || slices.Contains(rules.DeafTo, from)
}

func (c cuts) SendDelay() time.Duration { return c.Rules().SendDelay }

func (c cuts) StallLive() bool { return c.Rules().StallLive }

func (c cuts) UnreadLive() bool { return c.Rules().UnreadLive }

// controlDialer returns nil, which means plain TCP, unless a test can cut the node
// off from the control store.
func (n *node) controlDialer() func(context.Context, string) (net.Conn, error) {
	if n.faults == nil {
		return nil
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := resolve.System.Dial(ctx, new(net.Dialer), addr)
		if err != nil {
			return nil, err
		}
		closed, stop := context.WithCancel(context.Background())
		return &controlConn{Conn: conn, faults: n.faults, closed: closed.Done(), stop: stop}, nil
	}
}

// controlConn holds its traffic while the control store is out of reach.
type controlConn struct {
	net.Conn
	faults *fault.Injector
	closed <-chan struct{}
	stop   func()
}

func (c *controlConn) hold() error {
	for {
		changed := c.faults.Changed()
		if !c.faults.Rules().NoControl {
			return nil
		}
		select {
		case <-changed:
		case <-c.closed:
			return net.ErrClosed
		}
	}
}

func (c *controlConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err := c.hold(); err != nil {
		return 0, err
	}
	return n, err
}

func (c *controlConn) Write(p []byte) (int, error) {
	if err := c.hold(); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *controlConn) Close() error {
	c.stop()
	return c.Conn.Close()
}
