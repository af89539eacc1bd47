package threads

import (
	"testing"
	"time"
)

func TestOnlyAFullMachineMakesThreadsTakeTurns(t *testing.T) {
	for name, c := range map[string]struct {
		from, want  manner
		ran, queued time.Duration // Milliseconds in a second.
	}{
		"a node that fills its own machine": {promptly, promptly, 1900, 2500},
		"a quiet one among neighbours":      {promptly, promptly, 20, 120},
		"a primary on a full machine":       {promptly, inTurns, 200, 1500},
		"a follower there":                  {promptly, inTurns, 40, 350},
		"a lull there":                      {inTurns, inTurns, 30, 110},
		"the end of the load":               {inTurns, promptly, 25, 35},
	} {
		before := usage{time.Hour, time.Minute, time.Hour}
		now := usage{before.lived + time.Second, before.ran + c.ran*time.Millisecond, before.queued + c.queued*time.Millisecond}
		if got := c.from.after(before, now); got != c.want {
			t.Errorf("%s: taking turns is %v", name, got)
		}
	}
}
