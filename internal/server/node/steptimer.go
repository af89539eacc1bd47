package node

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// stepTimer starts the steps that no input does. A long sleep ends by a clock.Alarm, which costs an idle node
// least. But a busy one notices Go's own timers sooner. The engine's lock guards it.
type stepTimer struct {
	timer   *time.Timer
	alarm   clock.Alarm
	alarmAt shard.Instant // Or zero. It is left to ring if an earlier step is wanted.
	late    bool
}

func newStepTimer(step func()) *stepTimer {
	t := &stepTimer{timer: time.AfterFunc(time.Hour, step), alarm: clock.NewAlarm()}
	go func() {
		for t.alarm.Wait() {
			step()
		}
	}()
	return t
}

// woke follows each such step's beginning.
func (t *stepTimer) woke(lateBy time.Duration) { t.late, t.alarmAt = lateBy > lateWake, 0 }

func (t *stepTimer) set(until, now shard.Instant) {
	clock.Stir(now) // Each tick comes this way, and the node's chores share its wake-up.
	if t.late || until.Sub(now) < longSleep {
		t.timer.Reset(until.Sub(now))
	} else if t.timer.Stop(); until != t.alarmAt {
		t.alarmAt = until
		t.alarm.Set(until.Sub(now))
	}
}

func (t *stepTimer) stop() {
	t.timer.Stop()
	t.alarm.Close()
}
