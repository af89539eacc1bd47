package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestGateClosesOnlyOnAStandingQueue(t *testing.T) {
	const perSample = 500
	r := &Router{gates: make([]gates, 2)}
	g, now := &r.gates[0].writes, r.now()
	g.open.Store(20 * perSample)
	run := func(samples int, delay func(i int) time.Duration) {
		for i := range samples * perSample {
			now = now.Add(sampleFor / perSample)
			g.answered(delay(i), now)
		}
	}
	slow := func(int) time.Duration { return time.Second }

	run(4, func(i int) time.Duration { return time.Duration(i%100) * time.Second })
	if r.shed(g) != nil {
		t.Error("it sheds although some answers are quick")
	}
	run(3, slow)
	if limit := g.limit.Load(); r.shed(g) == nil || limit != perSample*int32(usualQueue/sampleFor) {
		t.Errorf("a standing queue under the usual load has the limit %d", limit)
	}
	g.usual = 0 // As if the load had come out of nothing.
	run(1, slow)
	if limit := g.limit.Load(); r.shed(g) == nil || limit != perSample*int32(keptQueue/sampleFor) {
		t.Errorf("a standing queue has the limit %d", limit)
	}
	if r.shed(&r.gates[0].reads) != nil || r.shed(&r.gates[1].writes) != nil {
		t.Error("it sheds for other queues too")
	}
	now = now.Add(2 * time.Second)
	if g.answered(time.Second, now); r.shed(g) == nil {
		t.Error("a gap between bursts of answers lifted the limit")
	}
	run(14, func(int) time.Duration { return 0 })
	if g.limit.Load() != 0 {
		t.Error("the limit outlasts the queue")
	}
	now = now.Add(time.Second)
	if run(1, slow); g.limit.Load() != 0 {
		t.Error("the late answers after an outage set a limit")
	}
}

func TestStallShedsNoneOfTheUsualLoad(t *testing.T) {
	const every, stall = 5 * time.Millisecond, 700 * time.Millisecond
	r := &Router{gates: make([]gates, 1)}
	g, now := &r.gates[0].writes, r.now()
	for range time.Second / every {
		now = now.Add(every)
		g.answered(0, now)
	}
	for range 4 {
		g.open.Store(int32(stall / every))
		if now = now.Add(stall); r.shed(g) != nil {
			t.Fatalf("%d calls wait, and the limit is %d", g.open.Load(), g.limit.Load())
		}
		for range g.open.Load() {
			g.answered(stall, now)
		}
	}
}

func TestBusyShardLeavesRoomForOthers(t *testing.T) {
	r := &Router{gates: make([]gates, 16)}
	r.open.Store(crowdedCalls)
	r.gates[0].writes.open.Store(crowdedCalls)
	if r.shed(&r.gates[0].writes) == nil || r.shed(&r.gates[1].writes) != nil {
		t.Error("only the busy shard should be shed")
	}
}

func TestAFarSecondaryIsNoQueue(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{Region: "near"})
	f.elect(2, "n1", "n2", "n6")
	req := put("k")
	must(t, r, req)
	r.mu.Lock()
	defer r.mu.Unlock()
	primary := r.peers["n1"]
	write, read := r.trip(&call{verb: wire.Change, shard: req.Shard}, primary), r.trip(&call{verb: wire.Get, maxAge: shard.MaxAge}, primary)
	if want := r.Layout().Distances.Between("near", "far"); write-read != want {
		t.Fatalf("a write is allowed %v more than a read, want %v", write-read, want)
	}
	if fresh := r.trip(&call{verb: wire.Get, shard: req.Shard}, primary); fresh-read != 2*(write-read) {
		t.Fatalf("a linearizable read is allowed %v more than a quick one, want two rounds of %v", fresh-read, write-read)
	}
}

func TestALoneSlowAnswerShedsNoLaterBurst(t *testing.T) {
	r := &Router{gates: make([]gates, 1)}
	g, now := &r.gates[0].writes, r.now()
	g.open.Store(1)
	g.answered(time.Second, now)
	g.answered(0, now.Add(sampleFor))
	if g.open.Store(10 * leastOpen); r.shed(g) != nil {
		t.Error("one slow call was taken for a queue")
	}
}
