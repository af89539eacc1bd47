package route

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/memnet"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	fakeShards = 4
	patient    = 10 * time.Second
)

// behaviour replaces a fake node's answer. It returns false to stay silent.
type behaviour func(*wire.Request, *wire.Response) bool

func silent(*wire.Request, *wire.Response) bool { return false }

func refusing(code wire.Code) behaviour {
	return func(req *wire.Request, response *wire.Response) bool {
		if req.IsRead() || req.Verb == wire.Change {
			response.Refusal, response.Position = *wire.Refuse(code, "as told"), 0
		}
		return true
	}
}

type fakeNode struct {
	id                     shard.NodeID
	mesh                   *link.Mesh
	behaviour              atomic.Pointer[behaviour]
	frames, reads          atomic.Int64
	bundles, bundledFrames atomic.Int64
	clients, forwarded     atomic.Int64
	forwarder              *Router
	frozen, staleReads     atomic.Bool
	wasPaused              atomic.Bool // Its own time has missed fakeCluster.ahead.
	mu                     sync.Mutex
	writes                 []shard.Write // Without their ops.
}

func (n *fakeNode) behave(b behaviour) { n.behaviour.Store(&b) }
func (n *fakeNode) heal()              { n.behaviour.Store(nil) }
func (n *fakeNode) kill()              { n.mesh.Close() }

// freeze leaves even new connections unanswered.
func (n *fakeNode) freeze() {
	n.frozen.Store(true)
	n.behave(silent)
}

// freezable takes connections as the kernel does for a frozen process.
type freezable struct {
	net.Listener
	t      testing.TB
	frozen *atomic.Bool
}

func (l freezable) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !l.frozen.Load() {
			return conn, err
		}
		context.AfterFunc(l.t.Context(), func() { conn.Close() })
	}
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func (n *fakeNode) seen() []shard.Write {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.writes)
}

// fakeCluster is one group on loopback. Nodes n0 to n2 are the first sync set and
// n3 to n5 follow, all in region near; n6 and n7 follow in region far.
type fakeCluster struct {
	nodes   []*fakeNode
	void    string // An address that never answers.
	layout  atomic.Pointer[placement.Layout]
	config  atomic.Pointer[shard.Config] // Of every shard.
	ahead   atomic.Int64                 // Milliseconds, of its time of day.
	connect link.Connector               // Nil on loopback.
}

func (f *fakeCluster) timeOfDay() shard.WallTime {
	return clock.Wall() + shard.WallTime(f.ahead.Load())
}

func (f *fakeCluster) timeOn(n *fakeNode) shard.WallTime {
	if n.wasPaused.Load() {
		return n.forwarder.TimeOfDay(clock.Wall())
	}
	return f.timeOfDay()
}

func newFakeCluster(t testing.TB) *fakeCluster { return newFakeClusterOf(t, 8) }

// newFakeClusterOf puts the nodes past n7 in region far too.
func newFakeClusterOf(t testing.TB, nodes int) *fakeCluster {
	return newFakeClusterOn(t, nodes, listen, nil)
}

// newVirtualCluster is for the virtual time of testing/synctest.
func newVirtualCluster(t testing.TB) *fakeCluster {
	network := new(memnet.Network)
	return newFakeClusterOn(t, 8, network.Listen, network.Connect)
}

func newFakeClusterOn(t testing.TB, nodes int, listen func(testing.TB) net.Listener, connect link.Connector) *fakeCluster {
	f := &fakeCluster{void: listen(t).Addr().String(), connect: connect}
	layout := &placement.Layout{
		Cluster: "fake", Version: 1, Groups: make([]placement.Group, 1),
		Distances: placement.Distances{Regions: []shard.Region{"near", "far"}, RTT: [][]float64{{0, 5}, {5, 0}}},
	}
	for i := range nodes {
		listener := listen(t)
		n := &fakeNode{id: shard.NodeID(fmt.Sprint("n", i))}
		region := layout.Distances.Regions[min(i/6, 1)]
		n.mesh = link.NewMesh(link.Options{
			Cluster: layout.Cluster, Self: n.id, Region: region, Listener: freezable{listener, t, &n.frozen},
			TimeOfDay: func() shard.WallTime { return f.timeOn(n) },
			Client:    func(conn *link.Conn, h link.Hello) { f.serve(n, conn, h.Kind == link.KindBundle) },
		})
		t.Cleanup(n.kill)
		f.nodes = append(f.nodes, n)
		layout.Nodes = append(layout.Nodes, placement.Node{ID: n.id, Region: region, Addr: listener.Addr().String()})
		layout.Groups[0].Nodes = append(layout.Groups[0].Nodes, n.id)
	}
	slices.SortFunc(layout.Nodes, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
	for range fakeShards {
		layout.Homes = append(layout.Homes, placement.Home{Members: []shard.NodeID{"n0", "n1", "n2"}})
	}
	f.layout.Store(layout)
	for i, n := range f.nodes {
		n.forwarder = New(layout, Options{Region: layout.Distances.Regions[min(i/6, 1)], Self: n.id, Forwarder: true, Connect: connect})
		t.Cleanup(n.forwarder.Close)
	}
	f.elect(1, "n0", "n1", "n2")
	return f
}

func (f *fakeCluster) elect(epoch shard.Epoch, members ...shard.NodeID) {
	config := &shard.Config{Epoch: epoch}
	for _, node := range members {
		config.Members = append(config.Members, shard.Member{Node: node, Boot: 1})
	}
	f.config.Store(config)
	for _, n := range f.nodes {
		for id := range shard.ID(fakeShards) {
			n.forwarder.Learn(shard.Config{Shard: id, Epoch: epoch, Members: config.Members})
		}
	}
}

func (f *fakeCluster) serve(n *fakeNode, conn *link.Conn, bundled bool) {
	if n.clients.Add(1); bundled {
		n.bundles.Add(1)
	}
	var req wire.Request
	var response wire.Response
	var out []byte
	greeted := f.ahead.Load()
	for {
		frame, err := conn.ReadFrame()
		if n.frames.Add(1); bundled {
			n.bundledFrames.Add(1)
		}
		for out = out[:0]; err == nil && len(frame) > 0; {
			frame, err = req.Decode(frame)
			req.Restoring = true
			// The node's clock has run on for as long as the router's has stood still.
			gained := time.Duration(f.ahead.Load()-greeted) * time.Millisecond
			if n.wasPaused.Load() {
				gained = 0
			}
			if req.Deadline != 0 {
				if req.Deadline = req.Deadline.Add(-gained); gained > 0 && req.Deadline < clock.Now() {
					out = (&wire.Response{Call: req.Call, Verb: req.Verb, Refusal: *wire.Refuse(wire.Unavailable, "overdue")}).Append(out)
					continue
				}
			}
			if req.Forward != 0 && n.behaviour.Load() == nil && f.config.Load().Primary().Node != n.id {
				n.forward(conn, &req)
				continue
			}
			f.answer(n, &req, &response)
			response.Clock = response.Clock.Add(gained)
			if b := n.behaviour.Load(); b == nil || (*b)(&req, &response) {
				out = response.Append(out)
			}
		}
		if err != nil || len(out) > 0 && conn.Send(out) != nil {
			return
		}
	}
}

func (n *fakeNode) forward(conn *link.Conn, req *wire.Request) {
	n.forwarded.Add(1)
	call := req.Call
	n.forwarder.Forward(req, ReceiverFunc(func(result *Result) {
		response := result.Reply(call)
		_ = conn.Send(response.Append(nil))
	}))
}

func isProbe(req *wire.Request) bool {
	return req.Verb == wire.Change && req.Write.Ops[0].Kind == shard.OpCheck
}

// answer echoes keys as values, at the position that the read asked for.
func (f *fakeCluster) answer(n *fakeNode, req *wire.Request, response *wire.Response) {
	*response = wire.Response{Call: req.Call, Verb: req.Verb, Config: *f.config.Load(), Rows: response.Rows[:0]}
	response.Config.Shard = req.Shard
	switch req.Verb {
	case wire.Get:
		n.reads.Add(1)
		response.Position = req.After
		if n.staleReads.Load() {
			response.Refusal = *wire.Refuse(wire.Stale, "no proof")
		}
		for _, key := range req.Keys {
			response.Rows = append(response.Rows, shard.Row{Value: key, Version: 1})
		}
	case wire.Change:
		if !isProbe(req) {
			n.mu.Lock()
			n.writes = append(n.writes, shard.Write{ID: req.Write.ID, Repeat: req.Write.Repeat})
			n.mu.Unlock()
		}
		response.Position, response.Outcome = 7, shard.Outcome{Results: []int64{1}}.Pack()
		if response.Config.Primary().Node != n.id {
			response.Refusal = *wire.Refuse(wire.Unavailable, "not the primary")
		}
	case wire.Reach:
		response.Outlook, response.Via, _ = n.forwarder.Outlook(req.Shard)
	case wire.Time:
		response.Clock, response.Wall = clock.Now(), f.timeOn(n)
	case wire.Describe:
		response.Document, _ = json.Marshal(f.layout.Load())
	}
}

func (f *fakeCluster) dial(t testing.TB, opts Options) *Router {
	opts.Connect = f.connect
	r, err := Dial(t.Context(), []string{f.layout.Load().Nodes[min(5, len(f.nodes)-1)].Addr}, opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	return r
}

// dialDirect returns a client that has no follower to forward its writes.
func (f *fakeCluster) dialDirect(t testing.TB, opts Options) *Router {
	r := f.dial(t, opts)
	r.groups[0].forwarders = new(forwarders)
	return r
}

func get(key string) *wire.Request {
	return &wire.Request{Verb: wire.Get, Shard: shard.Of([]byte(key), fakeShards), MaxAge: shard.MaxAge, Keys: [][]byte{[]byte(key)}}
}

func put(key string) *wire.Request {
	ops := []shard.Op{{Kind: shard.OpPut, Key: []byte(key)}}
	return &wire.Request{Verb: wire.Change, Shard: ops[0].Shard(fakeShards), Write: shard.Write{Ops: ops}}
}

// must returns who answered.
func must(t testing.TB, r *Router, req *wire.Request) shard.NodeID {
	t.Helper()
	result := r.Do(t.Context(), req, Plan{})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return result.Node
}

func begin(r *Router, req *wire.Request, plan Plan) (wire.CallID, waiter) {
	w := make(waiter, 1)
	return r.Submit(req, plan, w), w
}

func wantCode(t *testing.T, result Result, want wire.Code) {
	t.Helper()
	if result.Err == nil || result.Err.Code != want {
		t.Fatalf("got error %v, want %v", result.Err, want)
	}
}

var eventually = wait.Poll{Every: time.Millisecond, For: patient}.Until
