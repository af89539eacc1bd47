package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/core"
	"github.com/cascade-kv/cascade/internal/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/walltime"
)

// wokenEngine has just found that its monotonic clock stood still. Its last vote was on a time of day.
func wokenEngine(now shard.Instant, voted shard.WallTime) *engine {
	var clocks walltime.Clock
	clocks.Observe("a", voted, now, now)
	clocks.Observe("b", voted, now, now)
	clocks.Vote(now, voted)
	e := &engine{}
	e.time.publish(clocks.Reading, now)
	e.clockChecks.publish(core.ClockCheck{StoppedAt: now})
	return e
}

func TestAWokenNodeWaitsForKeysThatCameDueInItsPause(t *testing.T) {
	now, deadline := clock.Now(), clock.Wall()-3000
	e := wokenEngine(now, deadline-1000)
	if by := e.dueBy(now); by < deadline {
		t.Errorf("a read would show the key for another %d ms", deadline-by)
	}
	// A wall clock that is only wrong must not hold reads up for good.
	if by := e.dueBy(now.Add(firstVoteWait)); by >= clock.Wall() {
		t.Error("the node still goes by its own wall clock")
	}
}

func TestAWokenNodeWhoseWallClockStoppedTooWaitsForDueKeys(t *testing.T) {
	bug := knownbug.Open(t, "woken-primary-shows-expired-key")
	// The pause is in neither of this machine's clocks, so the true time is ahead of both.
	const pause = 4 * time.Second
	now, own := clock.Now(), clock.Wall()
	if deadline := own + shard.WallTime(pause.Milliseconds()) - 500; wokenEngine(now, own).dueBy(now) < deadline {
		bug.Error("a read would show a key that came due in the pause")
	}
}
