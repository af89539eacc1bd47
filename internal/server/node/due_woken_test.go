package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// votedNode's last vote was on a time of day.
func votedNode(now shard.Instant, voted shard.WallTime) *node {
	var clocks walltime.Clock
	clocks.Observe("a", voted, now, now)
	clocks.Observe("b", voted, now, now)
	clocks.Vote(now, voted)
	n := &node{}
	n.reads.node = n
	n.engine.time.publish(clocks.Reading, now)
	return n
}

func TestAWokenNodeWaitsForKeysThatCameDueInItsPause(t *testing.T) {
	const pause = 4000
	now, own := clock.Now(), clock.Wall()
	for name, voted := range map[string]shard.WallTime{"its wall clock ran on": own - pause, "it stopped too": own} {
		e, told := &votedNode(now, voted).engine, core.ToldTime{Wall: voted + pause, Asked: now, Heard: now}
		for _, check := range []core.ClockCheck{{StoppedAt: now, Told: told}, {Pauses: peer.Pauses{SuspectAt: now}, Told: told}} {
			if by := e.dueBy(check, now); by < told.Wall {
				t.Errorf("%s: a read would show a key for another %d ms", name, told.Wall-by)
			}
			// A wall clock that is only wrong must not hold reads up for good.
			if later := now.Add(firstVoteWait); e.dueBy(check, later) >= told.At(later) {
				t.Errorf("%s: the node still goes by one host's wall clock", name)
			}
		}
	}
}

func TestOneSlowClockShowsAWokenNodeNoExpiredKey(t *testing.T) {
	now, own := clock.Now(), clock.Wall()
	slow := core.ToldTime{Wall: own - 5000, Asked: now, Heard: now}
	if by := votedNode(now, own-450).engine.dueBy(core.ClockCheck{StoppedAt: now, Told: slow}, now); by < own {
		t.Errorf("a read would show a key for another %d ms", own-by)
	}
}

// The read has its proof, but the node may have been paused since another host last answered.
func TestAKeyWithADeadlineIsShownOnlyIfNoUnfoundStopCouldHaveEndedIt(t *testing.T) {
	arrival, own := clock.Now(), clock.Wall()
	before := arrival.Add(-time.Second)
	for name, test := range map[string]struct {
		checked shard.Instant
		sent    wire.Sent
		waits   bool
	}{
		"nobody has counted the time":         {before, wire.Untold, true},
		"another host has answered since":     {arrival, wire.Untold, false},
		"the client has counted no more":      {before, wire.Sent{Reading: before, Latest: arrival}, false},
		"it has counted less than is left":    {before, wire.Sent{Reading: before, Latest: arrival.Add(time.Minute)}, false},
		"it has counted past the deadline":    {before, wire.Sent{Reading: before, Latest: arrival.Add(2 * time.Hour)}, true},
		"it began to count after that answer": {before, wire.Sent{Reading: before + 1, Latest: arrival}, true},
	} {
		n := votedNode(arrival, own)
		n.engine.clockChecks.publish(core.ClockCheck{Through: test.checked})
		req := wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}, Sent: test.sent}
		out := wire.Response{Rows: []shard.Row{{Version: 1}}}
		if due := n.reads.expiring(&req, &out, arrival); due.holdsUp() {
			t.Errorf("%s: a key without a deadline waits", name)
		}
		out.Rows[0].ExpiresAt = own + shard.WallTime(time.Hour.Milliseconds())
		if due := n.reads.expiring(&req, &out, arrival); due.holdsUp() != test.waits || due.keys != nil {
			t.Errorf("%s: got %+v", name, due)
		}
	}
}

// A Go client that was paused with the node has counted nothing, and its read takes no step.
func TestAReadAfterALeapOfTheWallClockTrustsNoCount(t *testing.T) {
	now := clock.Now()
	n, req := votedNode(now, clock.Wall()), wire.Request{Sent: wire.Sent{Reading: now, Latest: now}}
	for gain, want := range map[time.Duration]wire.Sent{-time.Minute: req.Sent, time.Minute: wire.Untold} {
		n.engine.clockChecks.wallLead.Store(int64(clock.WallLead() - gain))
		if got := n.reads.boundOf(&req, now).Sent; got != want {
			t.Errorf("after a gain of %v, the read goes by %+v", gain, got)
		}
	}
}

// The pause stopped both of the node's clocks, and was too short to be found.
func TestAShortPauseShowsNoExpiredKey(t *testing.T) {
	const pause, year = 80, shard.WallTime(365 * 24 * time.Hour / time.Millisecond)
	for name, test := range map[string]struct {
		ahead   shard.WallTime // The other host's clock.
		askedIn time.Duration  // After the read's arrival.
		waits   bool
	}{
		"a host has answered since the read came": {pause, 0, true},
		"it answered just before the read":        {pause, -time.Millisecond, true},
		"there was no pause":                      {0, 0, false},
		"its clock is simply wrong":               {year, 0, false},
	} {
		arrival, then := clock.Now(), clock.Wall()
		asked, n := arrival.Add(test.askedIn), votedNode(arrival, then)
		n.engine.clockChecks.publish(core.ClockCheck{Through: asked, Told: core.ToldTime{Wall: then + test.ahead, Asked: asked, Heard: asked}})
		req := wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}, Sent: wire.Sent{Reading: asked, Latest: arrival}}
		out := wire.Response{Rows: []shard.Row{{Version: 1, ExpiresAt: then + pause - 10}}}
		if due := n.reads.expiring(&req, &out, arrival); due.holdsUp() != test.waits {
			t.Errorf("%s: got %+v", name, due)
		}
	}
}
