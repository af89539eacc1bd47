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

// faultPoll is how often held traffic looks whether its fault has ended.
const faultPoll = 10 * time.Millisecond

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

// gate holds a byte stream while a fault cuts it.
type gate struct {
	net.Conn
	mesh *Mesh
	peer shard.NodeID

	closed          atomic.Bool
	readBy, writeBy atomic.Pointer[time.Time]
}

func (m *Mesh) gated(nc net.Conn, peer shard.NodeID) net.Conn {
	if m.options.Faults == nil {
		return nc
	}
	return &gate{Conn: nc, mesh: m, peer: peer}
}

func (g *gate) mute() bool { return g.mesh.faults.Mute(g.peer) }
func (g *gate) deaf() bool { return g.mesh.faults.Deaf(g.peer) }

func (g *gate) holdRead() error { return g.hold(g.deaf, &g.readBy) }

func (g *gate) hold(cut func() bool, deadline *atomic.Pointer[time.Time]) error {
	for ; cut(); time.Sleep(faultPoll) {
		if g.closed.Load() || g.mesh.ctx.Err() != nil {
			return net.ErrClosed
		}
		if t := deadline.Load(); t != nil && !t.IsZero() && time.Now().After(*t) {
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

// Read holds after reading, since a fault may start while it waits.
func (g *gate) Read(p []byte) (int, error) {
	if err := g.holdRead(); err != nil {
		return 0, err
	}
	n, err := g.Conn.Read(p)
	if held := g.holdRead(); held != nil {
		err = held
	}
	return n, err
}

func (g *gate) Write(p []byte) (int, error) {
	if err := g.hold(g.mute, &g.writeBy); err != nil {
		return 0, err
	}
	return g.Conn.Write(p)
}

// Close keeps the news from the other end for as long as the node is mute.
func (g *gate) Close() error {
	if g.closed.Swap(true) {
		return nil
	}
	if !g.mute() {
		return g.Conn.Close()
	}
	go func() {
		for g.mute() && g.mesh.ctx.Err() == nil {
			time.Sleep(faultPoll)
		}
		g.Conn.Close()
	}()
	return g.Conn.SetDeadline(time.Now())
}

func (g *gate) SetDeadline(t time.Time) error {
	g.readBy.Store(&t)
	g.writeBy.Store(&t)
	return g.Conn.SetDeadline(t)
}

func (g *gate) SetReadDeadline(t time.Time) error {
	g.readBy.Store(&t)
	return g.Conn.SetReadDeadline(t)
}

func (g *gate) SetWriteDeadline(t time.Time) error {
	g.writeBy.Store(&t)
	return g.Conn.SetWriteDeadline(t)
}
