package dashboard

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// markup is in every name, key and reason that a fake cluster gives.
	markup = `<img src=x onerror=alert(1)>`

	fakeLag     = 40 * time.Millisecond
	fakeNow     = wire.Micros(1_800_000_000_000_000)
	hotShard    = 7
	readsEach   = 60 // A second, on each copy. The hot shard has ten times as many.
	writesEach  = 50
	fakeRegions = 6
)

// fakeCluster is nodes that speak the real protocol on loopback, with made-up figures.
type fakeCluster struct {
	layout    placement.Layout
	meshes    map[shard.NodeID]*link.Mesh
	questions atomic.Int64
	sent      atomic.Int64 // Bytes.
	connected atomic.Int64
	// staleAnswers is how many pulses are yet to cover a long time without a viewer.
	staleAnswers atomic.Int64
}

func startFake(t testing.TB, nodes, shards int, homes ...shard.Region) *fakeCluster {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil || files.Cur < 4*uint64(nodes) {
		t.Skipf("%d nodes need %d file descriptors", nodes, 4*nodes)
	}
	var all []placement.Node
	listeners := map[shard.NodeID]net.Listener{}
	for i := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		id := shard.NodeID(fmt.Sprintf("<b>%04d", i))
		listeners[id] = listener
		all = append(all, placement.Node{ID: id, Host: string(id), Region: shard.Region(fmt.Sprint("<i>r", i%fakeRegions)), Addr: listener.Addr().String()})
	}
	layout, err := placement.Plan(placement.Spec{Shards: shards, Nodes: nodes, Followers: min(60, nodes-shard.FullSet), Homes: homes}.WithDefaults(), all)
	if err != nil {
		t.Fatal(err)
	}
	layout.Cluster = "fake"
	f := &fakeCluster{layout: layout, meshes: map[shard.NodeID]*link.Mesh{}}
	for _, node := range layout.Nodes {
		pulse := f.pulse(node.ID)
		quiet, _ := json.Marshal(pulse)
		pulse.Events = []wire.Event{{At: fakeNow, Kind: "changed parent", Peer: layout.Nodes[0].ID, Reason: markup, Shards: 2}}
		eventful, _ := json.Marshal(pulse)
		mesh := link.NewMesh(link.Options{
			Cluster: layout.Cluster, Self: node.ID, Region: node.Region, Listener: listeners[node.ID],
			Client: func(conn *link.Conn, _ link.Hello) { f.serve(conn, node.ID, quiet, eventful) },
		})
		f.meshes[node.ID] = mesh
		t.Cleanup(func() { mesh.Close() })
	}
	return f
}

func (f *fakeCluster) serve(conn *link.Conn, node shard.NodeID, quiet, eventful []byte) {
	f.connected.Add(1)
	defer f.connected.Add(-1)
	for {
		frame, err := conn.ReadFrame()
		for err == nil && len(frame) > 0 {
			var req wire.Request
			frame, err = req.Decode(frame)
			answer := wire.Response{Call: req.Call, Verb: req.Verb, Document: quiet}
			switch {
			case req.Verb == wire.Examine:
				answer.Document, _ = json.Marshal(wire.NodeStatus{Node: node, At: fakeNow, Copies: []wire.CopyStatus{f.copy(node, req.Shard)}})
			case f.staleAnswers.Add(-1) >= 0:
				pulse := f.pulse(node)
				pulse.Traffic.Period = 15 * time.Second
				answer.Document, _ = json.Marshal(pulse)
			case req.Since < fakeNow:
				answer.Document = eventful
			}
			f.questions.Add(1)
			f.sent.Add(int64(len(answer.Document)))
			_ = conn.Send(answer.Append(nil))
		}
		if err != nil {
			return
		}
	}
}

// state is a copy without the parts that are slow to make up.
func (f *fakeCluster) state(node shard.NodeID, id shard.ID) wire.CopyStatus {
	members := f.layout.Homes[id].Members
	c := wire.CopyStatus{Config: shard.Config{Shard: id, Epoch: 1}, Writable: node == members[0], Serving: true, Age: 150 * time.Millisecond}
	for _, member := range members {
		c.Config.Members = append(c.Config.Members, shard.Member{Node: member, Boot: 1})
	}
	return c
}

func (f *fakeCluster) copy(node shard.NodeID, id shard.ID) wire.CopyStatus {
	c, members := f.state(node, id), f.layout.Homes[id].Members
	c.Trail = fakeTrail(c.Writable)
	if c.Committed.Position = c.Trail.Applied; !slices.Contains(members, node) {
		c.Parent = append(f.layout.Parents(id, node), members[1])[0]
		c.Standby = members[2]
	}
	return c
}

func fakeTrail(primary bool) wire.Trail {
	trail := wire.Trail{Applied: 1_000_300}
	for i := range 6 {
		mark := wire.Mark{Position: shard.Position(1_000_000 + 50*i), At: fakeNow - wire.Micros(6-i)*1e6}
		if !primary {
			mark.At += wire.Micros(fakeLag.Microseconds())
		}
		trail.Marks = append(trail.Marks, mark)
	}
	return trail
}

func (f *fakeCluster) pulse(node shard.NodeID) wire.Pulse {
	p := wire.Pulse{Node: node, At: fakeNow, Trails: map[shard.ID]wire.Trail{}}
	p.SetStatus(wire.NodeStatus{Node: node, Boot: 1 << 60, CPU: time.Hour, Memory: 1 << 30, Disk: wire.DiskStatus{Bytes: 1 << 40, Free: 1 << 39, Reserve: 1 << 30}})
	t := &p.Traffic
	t.Period, t.CPU, t.ReadLatency = 2*time.Second, 100*time.Millisecond, meter.Histogram{0, 0, 0, 320, 4160, 3200, 1600, 640, 320, 64, 32, 32}
	for i, id := range f.layout.ShardsOf(node) {
		c := f.state(node, id)
		if p.AddCopy(c); c.Writable || i < 2 {
			p.Trails[id] = fakeTrail(c.Writable)
		}
		reads, writes := uint64(2*readsEach), uint64(0)
		if id == hotShard {
			reads *= 10
			t.HotKeys = append(t.HotKeys, wire.HotKey{Shard: id, Key: []byte(markup + "\x1b\xff"), Reads: reads / 2, Samples: 20})
		} else if i < 8 { // As an even load gives by chance.
			t.HotKeys = append(t.HotKeys, wire.HotKey{Shard: id, Key: fmt.Appendf(nil, "{user:%s}:profile", node), Reads: 64, Samples: 2})
		}
		if c.Writable {
			writes = 2 * writesEach
		}
		t.Shards, t.Reads, t.Writes = append(t.Shards, id), append(t.Reads, reads), append(t.Writes, writes)
	}
	return p
}

func (f *fakeCluster) dashboard(t testing.TB) (*Dashboard, *httptest.Server) {
	d := New(Options{
		Layout:  func() *placement.Layout { return &f.layout },
		Connect: func(layout *placement.Layout) *route.Router { return route.New(layout, route.Options{}) },
	})
	server := httptest.NewServer(d)
	t.Cleanup(d.Close)
	t.Cleanup(server.Close)
	return d, server
}
