package link

import (
	"errors"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// lazyBytes is how much may gather on a lazy lane before it wakes the node
// anyway. It bounds the work that one Pull finds.
const lazyBytes = 32 << 10

// pullBatches is how often one Pull delivers. More may arrive during each, and on a
// node that is short of processor time it always does.
const pullBatches = 4

// intake reads one connection of a lane. Its own goroutine does so whenever the
// socket wakes it, and any other may by Pull.
type intake struct {
	lane   *inLane
	kind   wire.Lane
	id     sessionID
	conn   *Conn
	socket *socket // The one that makes system calls. Nil on an emulated long link.
	onPull func(fd uintptr)

	mu     sync.Mutex // Held while conn is read.
	err    error      // That ended the connection.
	cutOff bool       // The last pull ran out of batches.
}

func newIntake(l *inLane, kind wire.Lane, id sessionID, c *Conn) *intake {
	in := &intake{lane: l, kind: kind, id: id, conn: c, socket: c.socket.bottom()}
	in.onPull = func(fd uintptr) { in.take(fd, false) }
	return in
}

// run delivers frames until the connection ends.
func (in *intake) run() error {
	if in.socket == nil {
		in.take(0, true)
		return in.err
	}
	err := in.socket.raw.Read(func(fd uintptr) bool {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.take(fd, true)
		return in.err != nil
	})
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.err == nil {
		in.err = in.conn.explain(err)
	}
	return in.err
}

// take delivers what the socket holds. Only the intake's own goroutine is patient.
func (in *intake) take(fd uintptr, patient bool) {
	m := in.lane.mesh
	if in.socket != nil {
		in.socket.borrowed, in.socket.fd = true, fd
	}
	for batches := 0; in.err == nil; batches++ {
		if in.cutOff = !patient && batches == pullBatches; in.cutOff {
			return
		}
		for in.kind != wire.Control && m.faults.UnreadLive() && m.ctx.Err() == nil {
			if !patient {
				return
			}
			time.Sleep(faultPoll)
		}
		err := in.lane.receive(in.id, in.conn)
		if in.socket != nil && errors.Is(err, errNothingYet) {
			return
		}
		in.err = err
	}
}

// ReadLazily stops a neighbour's Live lane from waking this node for every frame, and lets
// the last lazy lane do so again. The frames wait in the socket for a Pull. The
// empty name makes none lazy. Calls must not overlap.
func (m *Mesh) ReadLazily(from shard.NodeID) {
	var next *intake
	if from != "" {
		next = m.peer(from).in[wire.Live].sole.Load()
	}
	if last := m.lazy.Swap(next); last != next {
		if last != nil {
			last.socket.wakeAt(1)
		}
		if next != nil {
			next.socket.wakeAt(lazyBytes)
		}
	}
}

// ReadsLazily reports whether Pull has anything to do.
func (m *Mesh) ReadsLazily() bool { return m.lazy.Load() != nil }

// Pull delivers what waits on the lazy lane, on the caller's goroutine, unless
// another is at it already. It never waits for the network, and leaves a feed that
// keeps coming to another goroutine.
func (m *Mesh) Pull() {
	if in := m.lazy.Load(); in != nil {
		in.pull()
	}
}

func (in *intake) pull() {
	if !in.mu.TryLock() {
		return
	}
	took := in.err == nil && in.socket.raw.Control(in.onPull) == nil
	if took && in.err != nil {
		_ = in.socket.SetReadDeadline(time.Now()) // Its own goroutine reports the end.
	}
	more := took && in.cutOff
	if in.mu.Unlock(); more {
		go in.pull() // The rest may lie in TLS's buffers, and wake nobody.
	}
}
