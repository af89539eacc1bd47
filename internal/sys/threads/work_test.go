package threads

import (
	"testing"
	"time"
)

func TestOnlyAProcessThatRunsAndWantsMoreIsOverworked(t *testing.T) {
	const ms, processors = time.Millisecond, 8
	for name, c := range map[string]struct {
		ran, queued, serial time.Duration // In each second.
		want                bool
	}{
		"idle":                {10 * ms, ms, ms, false},
		"with room":           {400 * ms, 100 * ms, 100 * ms, false},
		"on a full machine":   {350 * ms, 1800 * ms, 100 * ms, true},
		"never resting":       {1100 * ms, 0, 900 * ms, true},
		"serving many reads":  {3000 * ms, 300 * ms, 100 * ms, false},
		"filling its machine": {7500 * ms, 300 * ms, 100 * ms, true},
		"held by its quota":   {100 * ms, 2000 * ms, 900 * ms, false},
		"stopped, not queued": {150 * ms, 0, 100 * ms, false},
	} {
		var w Work
		for second := range time.Duration(3) {
			n := second + 1
			w.note(workReading{lived: n * time.Second, ran: n * c.ran, serial: n * c.serial}, func() time.Duration { return n * c.queued }, processors)
		}
		if w.overworked != c.want {
			t.Errorf("%s: overworked is %v", name, w.overworked)
		}
	}
}
