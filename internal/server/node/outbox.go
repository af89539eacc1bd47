package node

import (
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// A frame of longFrameBytes takes long enough to send that inputs should not wait behind it.
	longFrameBytes = 1 << 10
	// The engine counts as crowded for crowdedFor after an input has had to wait for it.
	crowdedFor      = time.Millisecond
	keptOutboxBytes = 1 << 20
)

// outbox is a peer.Network that leaves a crowded engine's system calls until it is unlocked. Frames keep their order.
// Otherwise they leave at once, so that a node's children do not wait while it applies their entries.
type outbox struct {
	network peer.Network
	crowded bool // The engine's lock guards it.

	mu       sync.Mutex
	waiting  frames
	leaving  frames // Empty unless a goroutine is sending them.
	flushing bool
}

type frames struct {
	list  []queuedFrame
	bytes []byte
}

type queuedFrame struct {
	to   shard.NodeID
	lane wire.Lane
	size int
}

func (f *frames) bytesFor(to shard.NodeID, lane wire.Lane) (size int) {
	for _, frame := range f.list {
		if frame.to == to && frame.lane == lane {
			size += frame.size
		}
	}
	return size
}

// Send runs inside a step.
func (o *outbox) Send(to shard.NodeID, lane wire.Lane, frame []byte) {
	o.mu.Lock()
	firstInLine := !o.flushing && len(o.waiting.list) == 0
	direct := firstInLine && (!o.crowded || len(frame) < longFrameBytes)
	if !direct {
		o.waiting.list = append(o.waiting.list, queuedFrame{to, lane, len(frame)})
		o.waiting.bytes = append(o.waiting.bytes, frame...)
	}
	o.mu.Unlock()
	if direct {
		o.network.Send(to, lane, frame)
	}
}

// Backlog may count a frame twice while it leaves.
func (o *outbox) Backlog(to shard.NodeID, lane wire.Lane) int {
	o.mu.Lock()
	own := o.waiting.bytesFor(to, lane) + o.leaving.bytesFor(to, lane)
	o.mu.Unlock()
	return own + o.network.Backlog(to, lane)
}

// flush follows each step. It leaves the frames to a goroutine that is sending already.
func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.flushing && len(o.waiting.list) > 0 {
		o.waiting, o.leaving, o.flushing = o.leaving, o.waiting, true
		o.mu.Unlock()
		rest := o.leaving.bytes
		for _, frame := range o.leaving.list {
			o.network.Send(frame.to, frame.lane, rest[:frame.size])
			rest = rest[frame.size:]
		}
		o.mu.Lock()
		o.leaving, o.flushing = frames{o.leaving.list[:0], o.leaving.bytes[:0]}, false
		if cap(o.leaving.bytes) > keptOutboxBytes {
			o.leaving.bytes = nil
		}
	}
}
