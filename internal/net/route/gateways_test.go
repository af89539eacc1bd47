package route

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// fakeGateway answers from no copy. Once it is cut off, it holds what it would pass on.
type fakeGateway struct {
	addr   string
	cutOff atomic.Bool
	write  atomic.Pointer[shard.Write] // The last, without its ops.
	feeds  atomic.Int32
}

func newFakeGateway(t *testing.T, layout *placement.Layout) *fakeGateway {
	listener := listen(t)
	g := &fakeGateway{addr: listener.Addr().String()}
	mesh := link.NewMesh(link.Options{Cluster: layout.Cluster, Region: "near", Listener: listener, Client: func(conn *link.Conn, _ link.Hello) {
		for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
			for len(frame) > 0 && err == nil {
				var req wire.Request
				frame, err = req.Decode(frame)
				if out, answers := g.answer(&req, layout); answers {
					_ = conn.Send(out.Append(nil))
				}
			}
		}
	}})
	t.Cleanup(func() { _ = mesh.Close() })
	return g
}

func (g *fakeGateway) answer(req *wire.Request, layout *placement.Layout) (out wire.Response, answers bool) {
	out = wire.Response{Call: req.Call, Verb: req.Verb, Position: 1, Clock: clock.Now(), Outlook: wire.Reached, Document: []byte("[]")}
	switch req.Verb {
	case wire.Describe:
		out.Document, _ = json.Marshal(layout)
	case wire.Reach:
		if g.cutOff.Load() {
			out.Outlook = wire.CutOff
		}
	case wire.Follow:
		g.feeds.Add(1)
		out.Refusal = *wire.Refuse(wire.Trimmed, "in every log")
	case wire.Get:
		out.Rows = make([]shard.Row, len(req.Keys))
		return out, !g.cutOff.Load()
	case wire.Change:
		g.write.Store(&shard.Write{ID: req.Write.ID, Repeat: req.Write.Repeat})
		return out, !g.cutOff.Load()
	}
	return out, true
}

func TestAWriteLeavesAGatewayThatHearsNoNode(t *testing.T) {
	f := newFakeCluster(t)
	a, b := newFakeGateway(t, f.layout.Load()), newFakeGateway(t, f.layout.Load())
	r, err := Dial(t.Context(), []string{a.addr, b.addr}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	write := func() {
		t.Helper()
		put := shard.Op{Kind: shard.OpPut, Key: shard.KeyIn(0, fakeShards)}
		if result := r.Do(t.Context(), &wire.Request{Verb: wire.Change, Write: shard.Write{Ops: []shard.Op{put}}}, Plan{Timeout: patient}); result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	if write(); a.write.Load() == nil {
		a, b = b, a
	}
	for range 2 {
		a.cutOff.Store(true)
		b.cutOff.Store(false)
		write()
		if held, repeat := a.write.Load(), b.write.Load(); held.ID != repeat.ID || !repeat.Repeat {
			t.Errorf("one gateway holds %+v, and the other got %+v", held, repeat)
		}
		a, b = b, a
	}
	result := r.Do(t.Context(), &wire.Request{Verb: wire.Follow, MaxAge: shard.MaxAge}, Plan{Timeout: patient})
	if asked := a.feeds.Load() + b.feeds.Load(); result.Err == nil || result.Err.Code != wire.Trimmed || result.Err.Cause != nil || asked == 0 {
		t.Errorf("a trimmed feed got %v, after %d attempts", result.Err, asked)
	}
	for _, n := range f.nodes {
		if n.clients.Load() > 0 {
			t.Errorf("the router dialled %s", n.id)
		}
	}
}

func TestReadsThatGatewaysHoldDozeUntilOneServes(t *testing.T) {
	t.Parallel()
	const reads = 200
	f := newFakeCluster(t)
	a, b := newFakeGateway(t, f.layout.Load()), newFakeGateway(t, f.layout.Load())
	r, err := Dial(t.Context(), []string{a.addr, b.addr}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	a.cutOff.Store(true)
	b.cutOff.Store(true)
	for range reads {
		r.Submit(get("k"), Plan{Timeout: MaxWriteTimeout}, make(waiter, 1))
	}
	dozing := func() int {
		r.mu.Lock()
		defer r.unlock()
		return len(slices.DeleteFunc(r.calls.all(), func(c *call) bool { return !c.dozing }))
	}
	eventually(t, "most reads doze", func() bool { return dozing() > reads/2 })
	a.cutOff.Store(false)
	b.cutOff.Store(false)
	eventually(t, "an answer wakes them", func() bool { return r.Do(t.Context(), get("k"), Plan{}).Err == nil && dozing() == 0 })
}
