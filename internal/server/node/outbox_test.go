package node

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// sizesSent is a network that notes the size of each frame, and may run a step during one.
type sizesSent struct {
	sizes     []int
	meanwhile func()
}

func (s *sizesSent) Backlog(shard.NodeID, wire.Lane) int { return 0 }

func (s *sizesSent) Send(_ shard.NodeID, _ wire.Lane, frame []byte) {
	if step := s.meanwhile; step != nil {
		s.meanwhile = nil
		step()
	}
	s.sizes = append(s.sizes, len(frame))
}

func TestAnOutboxKeepsFramesInOrder(t *testing.T) {
	network := new(sizesSent)
	o := &outbox{network: network, crowded: true}
	send := func(size int) { o.Send("b", wire.Live, make([]byte, size)) }
	send(1)
	send(longFrameBytes)
	send(2)
	if !slices.Equal(network.sizes, []int{1}) || o.Backlog("b", wire.Live) != longFrameBytes+2 {
		t.Errorf("within the step %v left, and %d bytes wait", network.sizes, o.Backlog("b", wire.Live))
	}
	network.meanwhile = func() {
		send(3)
		o.flush()
	}
	o.flush()
	if !slices.Equal(network.sizes, []int{1, longFrameBytes, 2, 3}) || o.Backlog("b", wire.Live) != 0 {
		t.Errorf("%v left", network.sizes)
	}
}

func TestALongFrameLeavesAtOnceIfNobodyWaitsForTheEngine(t *testing.T) {
	network := new(sizesSent)
	o := &outbox{network: network}
	o.Send("b", wire.Live, make([]byte, 8*longFrameBytes))
	if len(network.sizes) != 1 {
		t.Error("the frame waits for the end of its step")
	}
}
