package route

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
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

// fleetOf returns the layout of f with a shard in each of 47 groups.
func fleetOf(f *fakeCluster) *placement.Layout {
	layout := *f.layout.Load()
	layout.Groups, layout.Homes = slices.Repeat(layout.Groups, 47), nil
	for id := range layout.Groups {
		layout.Homes = append(layout.Homes, placement.Home{Group: placement.GroupID(id), Members: []shard.NodeID{"n0", "n1", "n2"}})
	}
	return &layout
}

func TestClientsSendEachGatewayOneClassOfGroupsUntilThatClassFails(t *testing.T) {
	t.Parallel()
	layout := fleetOf(newFakeCluster(t))
	var gateways []*fakeGateway
	var addrs []string
	for range 6 {
		g := newFakeGateway(t, layout)
		gateways, addrs = append(gateways, g), append(addrs, g.addr)
	}
	// A slow read may try any gateway, so writes show best where requests go.
	write := func(r *Router, id shard.ID) *fakeGateway {
		put := shard.Op{Kind: shard.OpPut, Key: shard.KeyIn(id, layout.Shards())}
		by := must(t, r, &wire.Request{Verb: wire.Change, Shard: id, Write: shard.Write{Ops: []shard.Op{put}}})
		return gateways[slices.Index(addrs, strings.TrimPrefix(string(by), "gateway "))]
	}
	groups := map[*fakeGateway]map[shard.ID]bool{}
	var r *Router
	for range 30 {
		seeds := slices.Clone(addrs)
		rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
		var err error
		if r, err = Dial(t.Context(), seeds, Options{}); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(r.Close)
		for id := range shard.ID(layout.Shards()) {
			g := write(r, id)
			if groups[g] == nil {
				groups[g] = map[shard.ID]bool{}
			}
			groups[g][id] = true
		}
	}
	for _, g := range gateways {
		if len(groups[g]) < 15 || len(groups[g]) > 16 {
			t.Errorf("a gateway got the writes of %d groups", len(groups[g]))
		}
		g.cutOff.Store(groups[g][0])
	}
	if g := write(r, 0); g.cutOff.Load() {
		t.Error("a gateway that is cut off confirmed a write")
	}
	must(t, r, &wire.Request{Verb: wire.Get, MaxAge: shard.MaxAge, Keys: [][]byte{shard.KeyIn(0, layout.Shards())}})
}

func TestTheGatewaysOfAClientsZoneFormItsClasses(t *testing.T) {
	var gateways pool
	for _, zone := range "abcabcabc" {
		gateways = append(gateways, &peer{Node: placement.Node{Zone: shard.Zone(zone)}, lot: rand.Uint64()})
	}
	layout, firsts := fleetOf(newFakeCluster(t)), map[*peer]bool{}
	for _, g := range gateways.classes(layout, "b") {
		firsts[g.order[0]] = true
		if len(g.order) != len(gateways) || slices.ContainsFunc(g.order[:3], func(p *peer) bool { return p.Zone != "b" }) {
			t.Fatal("a class lacks a gateway, or prefers one of another zone")
		}
	}
	if len(firsts) != 3 {
		t.Errorf("%d of the zone's 3 gateways have a class", len(firsts))
	}
	if g := gateways.classes(layout, "elsewhere")[0]; len(g.order) != len(gateways) {
		t.Errorf("a client in a zone without gateways has %d", len(g.order))
	}
}
