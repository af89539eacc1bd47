package peer

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOneStopOfTheClockIsFoundOnce(t *testing.T) {
	began := shard.Instant(time.Hour)
	at := func(seconds int) shard.Instant { return began.Add(time.Duration(seconds) * time.Second) }
	local := &Local{Now: began}
	table := NewTable(local, nil)
	first, second := table.Get("first"), table.Get("second")
	first.clock.Observe(began, began, began)
	second.clock.Observe(began, began, began)
	for _, step := range []struct {
		what      string
		from      *Peer
		now       shard.Instant
		lead      time.Duration
		stoppedAt shard.Instant
		pauses    Pauses
	}{
		{"a short stop", first, at(1), 400 * time.Millisecond, at(1), Pauses{}},
		{"the same a minute later", first, at(60), 400 * time.Millisecond, at(1), Pauses{}},
		{"a long stop", first, at(61), 5 * time.Second, at(61), Pauses{FoundAt: at(61)}},
		{"the same again", first, at(62), 5 * time.Second, at(61), Pauses{FoundAt: at(61)}},
		{"the same by another clock", second, at(63), 5 * time.Second, at(63), Pauses{FoundAt: at(61), SuspectAt: at(63)}},
	} {
		local.Now = step.now
		if step.from.noticeStop(step.now.Add(step.lead)); local.StoppedAt != step.stoppedAt || local.Pauses != step.pauses {
			t.Errorf("%s: stopped at %v, with %+v", step.what, local.StoppedAt, local.Pauses)
		}
	}
}
