package link

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Clients stands for every client in calls to Faults.
const Clients shard.NodeID = ""

// Faults lets a test break a node's network. Its methods are called for every
// frame, from any goroutine, and must not block.
//
// Mute and Deaf act as a silent partition: lanes lose their frames, clients and
// streams are held, dials hang, and nobody is reported down.
type Faults interface {
	Mute(to shard.NodeID) bool
	Deaf(from shard.NodeID) bool
	SendDelay() time.Duration // Added to frames on the Live and Bulk lanes.
	StallLive() bool          // Holds frames on the Live and Bulk lanes.
	UnreadLive() bool         // Leaves what arrives on the Live and Bulk lanes in the socket.
}

type noFaults struct{}

func (noFaults) Mute(shard.NodeID) bool   { return false }
func (noFaults) Deaf(shard.NodeID) bool   { return false }
func (noFaults) SendDelay() time.Duration { return 0 }
func (noFaults) StallLive() bool          { return false }
func (noFaults) UnreadLive() bool         { return false }

func (m *Mesh) partitioned(peer shard.NodeID) bool { return m.faults.Mute(peer) || m.faults.Deaf(peer) }

// awaitHealed holds a handshake, which needs both directions.
func (m *Mesh) awaitHealed(ctx context.Context, peer shard.NodeID) error {
	for m.partitioned(peer) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(faultPoll):
		}
	}
	return nil
}

// faultyConn holds a byte stream while a fault cuts it.
type faultyConn struct {
	net.Conn
	mesh *Mesh
	peer shard.NodeID

	closed          atomic.Bool
	readBy, writeBy atomic.Pointer[time.Time]
}

func (m *Mesh) withFaults(nc net.Conn, peer shard.NodeID) net.Conn {
	if m.options.Faults == nil {
		return nc
	}
	return &faultyConn{Conn: nc, mesh: m, peer: peer}
}

func (c *faultyConn) mute() bool { return c.mesh.faults.Mute(c.peer) }
func (c *faultyConn) deaf() bool { return c.mesh.faults.Deaf(c.peer) }

func (c *faultyConn) holdRead() error { return c.hold(c.deaf, &c.readBy) }

func (c *faultyConn) hold(cut func() bool, deadline *atomic.Pointer[time.Time]) error {
	for ; cut(); time.Sleep(faultPoll) {
		if c.closed.Load() || c.mesh.ctx.Err() != nil {
			return net.ErrClosed
		}
		if t := deadline.Load(); t != nil && !t.IsZero() && time.Now().After(*t) {
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

// Read holds after reading, since a fault may start while it waits.
func (c *faultyConn) Read(p []byte) (int, error) {
	if err := c.holdRead(); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(p)
	if held := c.holdRead(); held != nil {
		err = held
	}
	return n, err
}

func (c *faultyConn) Write(p []byte) (int, error) {
	if err := c.hold(c.mute, &c.writeBy); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// Close keeps the news from the other end for as long as the node is mute.
func (c *faultyConn) Close() error {
	if c.closed.Swap(true) {
		return nil
	}
	if !c.mute() {
		return c.Conn.Close()
	}
	go func() {
		for c.mute() && c.mesh.ctx.Err() == nil {
			time.Sleep(faultPoll)
		}
		c.Conn.Close()
	}()
	return c.Conn.SetDeadline(time.Now())
}

func (c *faultyConn) SetDeadline(t time.Time) error {
	c.readBy.Store(&t)
	c.writeBy.Store(&t)
	return c.Conn.SetDeadline(t)
}

func (c *faultyConn) SetReadDeadline(t time.Time) error {
	c.readBy.Store(&t)
	return c.Conn.SetReadDeadline(t)
}

func (c *faultyConn) SetWriteDeadline(t time.Time) error {
	c.writeBy.Store(&t)
	return c.Conn.SetWriteDeadline(t)
}
