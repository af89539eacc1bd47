package route

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestANewWritePassesThoseThatAnOutageLeft(t *testing.T) {
	t.Parallel()
	const late = 5000
	f := newFakeCluster(t)
	forwarder := f.nodes[3].forwarder
	must(t, forwarder, put("k"))
	var arrived, place atomic.Int32
	resume := make(chan struct{})
	f.nodes[0].behave(func(req *wire.Request, _ *wire.Response) bool {
		if <-resume; req.Verb == wire.Change && string(req.Write.Ops[0].Key) == "new" {
			place.Store(arrived.Load())
		}
		arrived.Add(1)
		return true
	})
	done, old := make(waiter, late+1), put("old")
	old.Late = true
	for range late {
		forwarder.Forward(old, done)
	}
	forwarder.Forward(put("new"), done)
	close(resume)
	for range late + 1 {
		if err := (<-done).Err; err != nil {
			t.Fatal(err)
		}
	}
	if place.Load() > late/2 {
		t.Errorf("the new write came after %d of %d late ones", place.Load(), late)
	}
}

func TestArrearsLeaveAsFastAsThePrimaryHasRoom(t *testing.T) {
	a := arrears{advance: 100 * freeArrears} // It has had that.
	for id := range wire.CallID(100 * freeArrears) {
		a.add(lateWrite{id, shard.Instant(time.Minute) - shard.Instant(id)})
	}
	release := func(at time.Duration) []wire.CallID {
		return a.release(nil, false, func(wire.CallID) bool { return true }, shard.Instant(at))
	}
	sent := release(0)
	if len(sent) != freeArrears || sent[0] != 100*freeArrears-1 {
		t.Fatalf("want the %d with the least time left, and got %v", freeArrears, sent)
	}
	for _, step := range []struct {
		delay time.Duration
		want  int
	}{{0, 2 * freeArrears}, {arrearsDelay, 2 * freeArrears}, {time.Minute, freeArrears / 2}} {
		for range sent {
			a.confirmed(step.delay)
		}
		if sent = release(0); len(sent) != step.want {
			t.Errorf("%d left after a delay of %v, want %d", len(sent), step.delay, step.want)
		}
	}
	if sent = release(time.Second); len(sent) != arrearsRate {
		t.Errorf("%d left in a second without answers", len(sent))
	}
	if release(time.Minute - lastChance/2); len(a.waiting) > 0 {
		t.Errorf("%d wait although their time is nearly up", len(a.waiting))
	}
}

func TestArrearsGetTheirFirstAllowanceOnce(t *testing.T) {
	var a arrears
	for id := range wire.CallID(10_000) {
		a.add(lateWrite{id, shard.Instant(time.Minute + time.Duration(id)*time.Millisecond)})
	}
	var sent []wire.CallID
	for range 10 {
		sent = a.release(sent, false, func(wire.CallID) bool { return true }, 0)
	}
	if want := int(firstArrears / time.Millisecond); len(sent) != want {
		t.Errorf("%d left before any was confirmed, want %d", len(sent), want)
	}
}

// A failover of 2.5 s, at 700 writes a second, with a round trip of 400 ms and the delay of a busy cluster.
func TestAFailoversWritesWaitLittleLongerThanItLasted(t *testing.T) {
	const outage, perSecond, round, timeout = 2500 * time.Millisecond, 700, 400 * time.Millisecond, DefaultTimeout
	cameAt := func(id wire.CallID) time.Duration { return time.Duration(id) * time.Second / perSecond }
	var a arrears
	for id := wire.CallID(0); cameAt(id) < outage; id++ {
		a.add(lateWrite{id, shard.Instant(cameAt(id) + timeout)})
	}
	for now := outage; len(a.waiting) > 0; now += round {
		for _, id := range a.release(nil, false, func(wire.CallID) bool { return true }, shard.Instant(now)) {
			if waited := now - cameAt(id); waited > outage+round/4 {
				t.Fatalf("a write left after %v", waited)
			}
			a.confirmed(150 * time.Millisecond)
		}
	}
}

func TestArrearsEarnNoRoomWhileThePrimaryIsSilent(t *testing.T) {
	var a arrears
	for id := range wire.CallID(100 * freeArrears) {
		a.add(lateWrite{id, shard.Instant(time.Minute)})
	}
	var sent []wire.CallID
	for now := range 10 {
		sent = a.release(sent, true, func(wire.CallID) bool { return true }, shard.Instant(time.Duration(now)*time.Second))
	}
	if len(sent) != freeArrears {
		t.Errorf("%d writes were left in its sockets", len(sent))
	}
}

func TestAForwardedWriteThatHasWaitedIsMarkedLate(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).dial(t, Options{})
	p, req := through(t, r), put("k")
	r.mu.Lock()
	s := newStamper(r.peers[p], r.now().Add(2*troubledAfter))
	c := r.newCall(req, Plan{}, nil, r.now())
	c.forwarded = true
	frame := s.append(nil, c)
	r.unlock()
	if _, err := req.Decode(frame); err != nil || !req.Late {
		t.Errorf("Late is %v: %v", req.Late, err)
	}
}
