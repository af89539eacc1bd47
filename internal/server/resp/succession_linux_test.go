package resp

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ownerPair is two or more servers for cluster clients that reach each other, over one fake cluster.
type ownerPair struct {
	*fakeCluster
	layout  atomic.Pointer[placement.Layout]
	servers map[shard.NodeID]*Server
	asked   atomic.Int32
	onAsk   atomic.Pointer[func()]
}

func (p *ownerPair) Do(ctx context.Context, req *wire.Request, plan route.Plan) (r route.Result) {
	if req.Verb != wire.HandOver && req.Verb != wire.Depart {
		return p.fakeCluster.Do(ctx, req, plan)
	}
	if p.asked.Add(1); req.Verb == wire.Depart {
		p.servers[plan.Node].opts.Owners.ExpectDeparture(shard.NodeID(req.Tag))
		return r
	}
	if onAsk := p.onAsk.Load(); onAsk != nil {
		(*onAsk)()
	}
	if p.servers[plan.Node].HandOver(ctx, req.Shard, req.Since) {
		r.Response.Count = 1
	}
	return r
}

func newOwnerPair(t *testing.T, level shard.Level, more ...shard.NodeID) *ownerPair {
	p := &ownerPair{fakeCluster: newFake(), servers: map[shard.NodeID]*Server{}}
	layout := &placement.Layout{Groups: []placement.Group{{Nodes: append([]shard.NodeID{"n0", "n1"}, more...)}}, Homes: make([]placement.Home, testShards)}
	p.layout.Store(layout)
	for _, id := range layout.Groups[0].Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		layout.Nodes = append(layout.Nodes, placement.Node{ID: id, Host: string(id), Addr: listener.Addr().String()})
		s := NewServer(Options{
			Node: id, Shards: testShards, Local: p, Router: p, Timeout: time.Hour, Level: func() shard.Level { return level },
			Owners: slots.New(t.Context(), slots.Options{
				Self: id, Now: clock.Now, Layout: p.layout.Load, Probe: func(context.Context, shard.NodeID) error { return nil }, Fed: func() bool { return true },
			}),
		})
		p.servers[id] = s
		defer func() { go func() { _ = s.ServeCluster(listener) }() }() // Once the layout is whole.
		t.Cleanup(s.Close)
		t.Cleanup(s.GiveUp)
	}
	return p
}

func (p *ownerPair) dial(t *testing.T, node int) *client {
	c := dial(t, p.layout.Load().Nodes[node].Addr)
	c.play("PING => +PONG")
	return c
}

func (p *ownerPair) keyOf(owner shard.NodeID) string {
	for i, ranges := 0, p.servers[owner].opts.Owners.Ranges(); ; i++ {
		key := fmt.Sprintf("{%d}", i)
		if ranges[slices.IndexFunc(ranges, func(r slots.Range) bool { return r.Last >= int(slots.SlotOf([]byte(key))) })].Owner.ID == owner {
			return key
		}
	}
}

func (p *ownerPair) drain(id shard.NodeID) {
	old := p.layout.Load()
	next := *old
	next.States = map[shard.NodeID]placement.State{id: placement.Drained}
	for _, s := range p.servers {
		s.opts.Owners.Follow(old, &next)
	}
	p.layout.Store(&next)
}

func (s *Server) hasCreditors() (has bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		c.arrears.mu.Lock()
		has = has || len(c.arrears.creditors) > 0
		c.arrears.mu.Unlock()
	}
	return has
}

// heldWrite keeps the write of the value "earlier" from committing.
type heldWrite struct {
	arrived, passed chan struct{}
	overtook        atomic.Bool // The value "second" has come.
}

func (p *ownerPair) holdEarlier() *heldWrite {
	h := &heldWrite{arrived: make(chan struct{}), passed: make(chan struct{})}
	p.locked(func() {
		p.intercept = func(req *wire.Request) *wire.Refusal {
			switch string(req.Write.Ops[0].Value) {
			case "earlier":
				close(h.arrived)
				<-h.passed
			case "second":
				h.overtook.Store(true)
			}
			return nil
		}
	})
	return h
}

// The client renews its map between two writes, while the first waits at n0 behind a commit.
func TestAKeysWritesKeepTheirOrderWhenItsOwnerChanges(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *ownerPair) (key string){
		"n0 is drained": func(_ *testing.T, p *ownerPair) string {
			defer p.drain("n0")
			return p.keyOf("n0")
		},
		"n0 is stopping": func(t *testing.T, p *ownerPair) string {
			_, key := p.dialAsIoredis(t)
			p.servers["n0"].depart()
			return key
		},
		"n1 has restarted": func(_ *testing.T, p *ownerPair) string { return p.keyOf("n1") },
		"n1 has stalled": func(t *testing.T, p *ownerPair) string {
			key := p.keyOf("n1")
			p.dial(t, 1).play("SET " + key + " start => +OK")
			p.servers["n1"].pauses.stalledAt.Store(int64(clock.Now()))
			return key
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newOwnerPair(t, shard.Level4)
			key, h := change(t, p), p.holdEarlier()
			former, next := p.dial(t, 0), p.dial(t, 1)
			former.send("SET other earlier\r\n")
			<-h.arrived
			former.send("SET " + key + " first\r\n")
			next.send("SET " + key + " second\r\n")
			eventually(t, "the second write has come", func() bool { return h.overtook.Load() || p.servers["n0"].hasCreditors() })
			close(h.passed)
			former.expect("the writes", fmt.Sprint(former.receiveMany(2), next.receiveMany(1)), "[+OK +OK] [+OK]")
			p.connect(t).play("GET " + key + " => 'second'")
		})
	}
}

func TestOwnersThatSucceedEachOtherDoNotWaitInACircle(t *testing.T) {
	p, both := newOwnerPair(t, shard.Level4), make(chan struct{})
	meet := sync.OnceFunc(func() { close(both) })
	p.onAsk.Store(new(func() {
		if p.asked.Load() > 1 {
			meet()
		}
		<-both
	}))
	clients := map[shard.NodeID]*client{"n0": p.dial(t, 0), "n1": p.dial(t, 1)}
	for id, c := range clients {
		c.send("SET " + p.keyOf(id) + " 1\r\nPING\r\n")
	}
	for _, c := range clients {
		c.expect("the write", c.receive(), "+OK")
	}
}

func TestNoFormerOwnerIsAskedThatMayBeOfAnOlderRelease(t *testing.T) {
	p := newOwnerPair(t, shard.Level3)
	if p.dial(t, 1).play("SET " + p.keyOf("n1") + " 1 => +OK"); p.asked.Load() > 0 {
		t.Error("it was asked")
	}
}

func TestAStallDoesNotOutrankADrain(t *testing.T) {
	p := newOwnerPair(t, shard.Level4)
	gained, own := shard.Of([]byte(p.keyOf("n0")), testShards), shard.Of([]byte(p.keyOf("n1")), testShards)
	owners := p.servers["n1"].opts.Owners
	owners.Succession(own, 0) // So that n0 stays its stand-in.
	p.drain("n0")
	stalledAt := clock.Now()
	if !owners.Succession(gained, stalledAt).Rank.After(owners.Succession(own, stalledAt).Rank) {
		t.Error("the drain would give way")
	}
}
