package threads

import (
	"testing"
	"time"
)

func TestOnlyAProcessThatRunsAndWantsMoreIsOverworked(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		ran, queued time.Duration // In each second.
		want        bool
	}{
		"idle":                {10 * ms, ms, false},
		"with room":           {400 * ms, 100 * ms, false},
		"on a full machine":   {350 * ms, 1800 * ms, true},
		"never resting":       {1100 * ms, 0, true},
		"held by its quota":   {100 * ms, 2000 * ms, false},
		"stopped, not queued": {150 * ms, 0, false},
	} {
		var w Work
		for second := range time.Duration(3) {
			n := second + 1
			w.note(workReading{lived: n * time.Second, ran: n * c.ran}, func() time.Duration { return n * c.queued })
		}
		if w.overworked != c.want {
			t.Errorf("%s: overworked is %v", name, w.overworked)
		}
	}
}
