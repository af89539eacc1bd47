package route

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/machine"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The cluster's time moves on and the router's does not, as when its machine is paused.
func TestAWriteIsNotRepeatedAfterALongPause(t *testing.T) {
	for _, pause := range []time.Duration{20 * time.Second, 160 * time.Second} {
		for name, repeat := range map[string]func(*fakeCluster){
			"on a new connection": func(f *fakeCluster) { f.nodes[0].kill(); f.elect(2, "n2", "n1") },
			"on the same one":     func(f *fakeCluster) { f.nodes[0].behave(refusing(wire.Unavailable)) },
		} {
			t.Run(pause.String()+" "+name, func(t *testing.T) {
				f := newFakeCluster(t)
				r := f.dialDirect(t, Options{})
				f.nodes[0].behave(refusing(wire.Unknown))
				_, done := begin(r, put("k"), Plan{})
				eventually(t, "n0 has the write twice", func() bool { return len(f.nodes[0].seen()) > 1 })
				f.ahead.Store(pause.Milliseconds())
				repeat(f)
				// A real node refuses each attempt whose deadline rests on an older reading of its clock.
				eventually(t, "the router has read a clock again", func() bool {
					r.mu.Lock()
					defer r.unlock()
					n := r.primary(put("k").Shard).conn
					return n != nil && n.clock.lead.at(r.now()) > f.timeOfDay()-1000 || len(done) > 0
				})
				f.nodes[0].heal()
				if result := <-done; pause > maxUnseenPause {
					wantCode(t, result, wire.Unknown)
				} else if result.Err != nil {
					t.Fatal(result.Err)
				}
			})
		}
	}
}

func TestAForwarderThatSharedThePauseDoesNotHideIt(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	through(t, r)
	for _, n := range f.nodes[3:] {
		n.wasPaused.Store(true)
	}
	f.nodes[0].behave(silent)
	before := len(f.nodes[0].seen())
	_, done := begin(r, put("k"), Plan{})
	eventually(t, "n0 has the write", func() bool { return len(f.nodes[0].seen()) > before })
	f.ahead.Store((160 * time.Second).Milliseconds())
	for _, n := range f.nodes[:2] { // The forwarder's connections have broken meanwhile.
		n.kill()
	}
	for _, n := range f.nodes[3:] {
		n.forwarder.mu.Lock()
		if p := n.forwarder.peers["n2"]; p.conn != nil {
			n.forwarder.drop(p, errSilent, r.now())
		}
		n.forwarder.unlock()
	}
	f.elect(2, "n2", "n1")
	wantCode(t, <-done, wire.Unknown)
	if again := f.nodes[2].seen(); len(again) > 0 {
		t.Errorf("the new primary saw %v", again)
	}
}

func TestAReaderOnItsNodesMachineTellsNoTime(t *testing.T) {
	f := newFakeCluster(t)
	layout := *f.layout.Load()
	layout.Nodes = slices.Clone(layout.Nodes)
	layout.Nodes[3].Host, layout.Nodes[4].Host, layout.Nodes[5].Host = thisMachine, thisMachine, "elsewhere"
	for _, n := range f.nodes {
		n.behave(func(req *wire.Request, response *wire.Response) bool {
			if req.Sent == wire.Untold {
				response.Position++
			}
			return true
		})
	}
	for _, self := range []shard.NodeID{"", "n3"} {
		r := New(&layout, Options{Self: self})
		defer r.Close()
		for node, want := range map[shard.NodeID]bool{"n3": true, "n4": true, "n5": false} {
			result := r.Do(t.Context(), get("k"), Plan{Node: node})
			if untold := result.Response.Position > 0; result.Err != nil || untold != want {
				t.Errorf("a read from %q on %s was untold: %v, %v", self, node, untold, result.Err)
			}
		}
	}
}

func TestAReaderKnowsANodeInAnotherContainerOfItsMachine(t *testing.T) {
	r, other := new(Router), new(peer)
	if other.Host = "container"; r.sharesMachine(other, link.Welcome{}) || r.sharesMachine(other, link.Welcome{Machine: "another"}) {
		t.Error("a node elsewhere is taken to be on this machine")
	}
	if here := machine.ID(); here != "" && !r.sharesMachine(other, link.Welcome{Machine: here}) {
		t.Error("a node on this machine is taken to be elsewhere")
	}
}

// Its count would otherwise hide an equally long pause of the node's.
func TestAClientThatIsRemindedOfTheTimeFindsItsOwnStop(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	if result := r.Do(t.Context(), get("k"), Plan{Node: "n5"}); result.Err != nil {
		t.Fatal(result.Err)
	}
	r.mu.Lock()
	p, now := r.peers["n5"], r.now()
	k := &p.conn.clock
	k.askAt = now.Add(time.Hour)
	if r.reminded(p, now, now); k.askAt == 0 {
		t.Error("a frame that has only waited costs a reading")
	}
	k.older.read = k.older.read.Add(-time.Minute)
	r.unlock()
	f.nodes[5].behave(func(req *wire.Request, response *wire.Response) bool {
		if told := new(wire.Reminder).For(req.Sent, clock.Now()); told != nil && req.Verb == wire.Get {
			*response = *told
		}
		return true
	})
	begin(r, get("k"), Plan{Node: "n5"})
	eventually(t, "its count has caught up", func() bool {
		r.mu.Lock()
		defer r.unlock()
		now := r.now()
		return k.older.latest(now) >= now
	})
}
