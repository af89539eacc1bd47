package link

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/wan"
	"github.com/cascade-kv/cascade/internal/shard"
)

const patience = 20 * time.Second

// testNet is a set of meshes on loopback that can find each other.
type testNet struct {
	t      testing.TB
	tuning tuning
	wan    *wan.Profile
	nodes  sync.Map
}

type testNode struct {
	*Mesh
	addr   string
	frames chan []byte
	downs  chan shard.NodeID
}

func newTestNet(t testing.TB) *testNet { return &testNet{t: t, tuning: defaultTuning} }

func twoRegions(rttMillis, lossPercent float64) *wan.Profile {
	return &wan.Profile{
		Regions: []shard.Region{"east", "west"}, RTT: [][]float64{{0, rttMillis}, {rttMillis, 0}},
		Jitter: 2, Loss: lossPercent,
	}
}

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func (n *testNet) start(id shard.NodeID, region shard.Region, changes ...func(*Options)) *testNode {
	node := &testNode{frames: make(chan []byte, 1<<16), downs: make(chan shard.NodeID, 1<<12)}
	o := Options{
		Cluster: "c1", Self: id, Region: region, Listener: listen(n.t), WAN: n.wan,
		Resolve: n.resolve, Logger: slog.New(slog.DiscardHandler),
		Deliver: func(_ shard.NodeID, frames [][]byte) {
			for _, f := range frames {
				node.frames <- bytes.Clone(f)
			}
		},
		Down:   func(peer shard.NodeID) { node.downs <- peer },
		Client: echoFrames,
		Stream: func(c net.Conn, _ shard.NodeID) { _, _ = io.Copy(c, c) },
	}
	for _, change := range changes {
		change(&o)
	}
	node.addr, node.Mesh = o.Listener.Addr().String(), newMesh(o, n.tuning)
	n.nodes.Store(id, node)
	n.t.Cleanup(func() { node.Close() })
	return node
}

func (n *testNet) resolve(id shard.NodeID) (string, shard.Region, bool) {
	node, ok := n.nodes.Load(id)
	if !ok {
		return "", "", false
	}
	return node.(*testNode).addr, node.(*testNode).options.Region, true
}

func echoFrames(c *Conn, _ Hello) {
	for {
		frame, err := c.ReadFrame()
		if err != nil || c.Send(frame) != nil {
			return
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func next[T any](t testing.TB, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(patience):
		t.Fatal("nothing arrived")
	}
	return v
}

func expectNone[T any](t testing.TB, c <-chan T) {
	t.Helper()
	select {
	case v := <-c:
		t.Fatalf("got %v, want nothing", v)
	case <-time.After(150 * time.Millisecond):
	}
}

var eventually = wait.Poll{Every: 2 * time.Millisecond, For: patience}.Until

// numbered returns a frame of at least 8 bytes whose every byte depends on i.
func numbered(i, size int) []byte {
	frame := binary.BigEndian.AppendUint64(make([]byte, 0, size), uint64(i))
	for len(frame) < size {
		frame = append(frame, byte(i+len(frame)))
	}
	return frame
}

type testFaults struct {
	mute, deaf, stall atomic.Bool
	delay             atomic.Int64
}

func (f *testFaults) Mute(shard.NodeID) bool   { return f.mute.Load() }
func (f *testFaults) Deaf(shard.NodeID) bool   { return f.deaf.Load() }
func (f *testFaults) SendDelay() time.Duration { return time.Duration(f.delay.Load()) }
func (f *testFaults) StallLive() bool          { return f.stall.Load() }
func (f *testFaults) UnreadLive() bool         { return false }
func (f *testFaults) install(o *Options)       { o.Faults = f }
