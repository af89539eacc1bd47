package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestARoutersOwnDelayPutsItsHedgesOff(t *testing.T) {
	const delay = 4 * hedgeDelay
	r := newFakeCluster(t).dial(t, Options{Gather: func() { time.Sleep(delay) }})
	if err := r.Do(t.Context(), get("k"), Plan{Timeout: patient}).Err; err != nil {
		t.Fatal(err)
	}
	r.mu.Lock()
	defer r.unlock()
	now := r.now()
	for _, p := range r.peers {
		if p.conn != nil {
			p.conn.trip = connection{}.trip // A slow trip would make it patient too.
		}
	}
	c := r.newCall(get("k"), Plan{}, ReceiverFunc(func(*Result) {}), now)
	r.start(c, now)
	if after := r.agenda.calls[c.slot].due.Sub(now); after < 2*delay {
		t.Errorf("frames wait %v in the router, and a read is hedged after %v", delay, after)
	}
}

func TestAClientShedsWhatItsGatewayWouldRefuse(t *testing.T) {
	g := newFakeGateway(t, newFakeCluster(t).layout.Load())
	r, err := Dial(t.Context(), []string{g.addr}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	g.cutOff.Store(true) // So it holds every read.
	var shed int
	submit := func() wire.CallID {
		return r.Submit(get("k"), Plan{Timeout: time.Hour}, ReceiverFunc(func(result *Result) {
			if result.Err.Refusal == GatewayBusy {
				shed++
			}
		}))
	}
	refuse := func(id wire.CallID, why wire.Refusal) {
		r.mu.Lock()
		defer r.unlock()
		r.answered(r.gateways[0], &wire.Response{Call: id, Verb: wire.Get, Refusal: why}, r.now().Add(time.Minute))
	}
	first, second := submit(), submit()
	submit()
	refuse(first, *wire.Refuse(wire.Overloaded, "one shard is"))
	if submit(); shed > 0 {
		t.Error("one shard's overload narrowed the window")
	}
	refuse(second, GatewayBusy)
	for range 10 {
		submit()
	}
	if shed < 9 { // A question of the router's own may have ended meanwhile.
		t.Errorf("the client shed %d of 10 further reads", shed)
	}
}

func TestAGatewaysWindowFollowsItsAnswers(t *testing.T) {
	const now = shard.Instant(time.Hour)
	var w gatewayWindow
	expect := func(when string, at shard.Instant, inFlight int, want bool) {
		t.Helper()
		if w.admits(inFlight, at) != want {
			t.Errorf("%s, a call beside %d others is admitted: %t", when, inFlight, !want)
		}
	}
	for range 20 {
		w.refused(10, now)
	}
	expect("after many refusals", now, 0, true)
	expect("after many refusals", now, 1, false)
	expect("long after them", now.Add(windowLife), 100, true)
	for range 16 {
		w.served(queuedDelay)
	}
	expect("after slow answers", now, 2, true)
	expect("after slow answers", now, 3, false)
	w.served(time.Millisecond)
	expect("after a prompt answer", now, 100, true)
}
