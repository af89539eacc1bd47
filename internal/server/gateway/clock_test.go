package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/server/resp"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestReadingsFollowTheClustersTimeAndShowPauses(t *testing.T) {
	const ms, start = time.Millisecond, shard.WallTime(1_800_000_000_000)
	now, truth := shard.Instant(time.Hour), start
	var r *reading
	for _, step := range []struct {
		name           string
		hidden         time.Duration // The cluster's time moves by this much before the question.
		there, back    time.Duration
		within, paused bool
	}{
		{name: "a slow first answer", there: 200 * ms, back: 200 * ms},
		{name: "a quick one", within: true},
		{name: "a slow question", there: 900 * ms, within: true},
		{name: "a short pause", hidden: 300 * ms, within: true},
		{name: "a long pause", hidden: time.Minute, within: true, paused: true},
		{name: "the time is set back", hidden: -time.Hour, within: true},
	} {
		asked := now
		told := truth + shard.WallTime((step.hidden + step.there).Milliseconds())
		now, truth = now.Add(step.there+step.back), told+shard.WallTime(step.back.Milliseconds())
		r = r.next(asked, told, now)
		if ahead := millis(now) + r.lead - truth; ahead < 0 || step.within && ahead > 2 {
			t.Errorf("%s: the gateway's time is %d ms ahead", step.name, ahead)
		}
		if (r.pausedAt == now) != step.paused {
			t.Errorf("%s: found a pause at %d, and it is %d", step.name, r.pausedAt, now)
		}
		now, truth = now.Add(readClockEvery), truth+shard.WallTime(readClockEvery.Milliseconds())
	}
}

// heldRouter hands each request's channel for the answer to the test.
type heldRouter struct {
	resp.Router
	asked chan chan route.Result
}

func (r heldRouter) Do(context.Context, *wire.Request, route.Plan) route.Result {
	answer := make(chan route.Result)
	r.asked <- answer
	return <-answer
}

func TestARiseOfTheLevelRaisesNoDoubtUntilANodeHasBeenAsked(t *testing.T) {
	var risen atomic.Bool
	router, now := heldRouter{asked: make(chan chan route.Result, 1)}, clock.Now()
	c := &clusterClock{router: router, tellers: make(chan shard.NodeID), level: func() shard.Level {
		if risen.Load() {
			return shard.Level4
		}
		return shard.Level3
	}}
	c.last.Store(c.last.Load().next(now, clock.Wall(), now))
	go c.confirm(t.Context())
	c.tellers <- "a"
	c.tellers <- "a" // So the first has been dealt with.
	risen.Store(true)
	var answer chan route.Result
	for answer == nil {
		select {
		case c.tellers <- "a":
		case answer = <-router.asked:
		}
	}
	if c.disputed() {
		t.Error("it doubted the time before any node could confirm it")
	}
	answer <- route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "no agreed time")}}
	eventually(t, "it doubted a time that the node did not confirm", c.disputed)
}
