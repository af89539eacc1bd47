package node

import (
	"sync"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// A frame of crowdedFrameBytes comes from a node so busy that others will wait for the engine.
	crowdedFrameBytes = 1 << 10
	keptOutboxBytes   = 1 << 20
)

// outbox is a peer.Network that leaves a busy step's system calls until the engine is unlocked. Frames keep their order.
type outbox struct {
	network peer.Network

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
	direct := !o.flushing && len(o.waiting.list) == 0 && len(frame) < crowdedFrameBytes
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
