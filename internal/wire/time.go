package wire

import (
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
)

// TimeOfDay follows a Pong, and gives the answerer's own wall clock (W3).
type TimeOfDay struct {
	Asker shard.BootID
	Sent  shard.Instant // The ping's, on the asker's clock.
	Wall  shard.WallTime
}

func (m *TimeOfDay) walk(c *codec) {
	number(c, &m.Asker)
	number(c, &m.Sent)
	number(c, &m.Wall)
}

// TwoClocks is in the reason of each refusal that comes from a tie between two clocks (W3).
const TwoClocks = "hears only two hosts' clocks"

// ComesFromTie reports that a request took no effect, and that others, which do not depend on the time of day, may pass.
func (r *Refusal) ComesFromTie() bool {
	return (r.Code == Overloaded || r.Code == Stale) && strings.Contains(r.Reason, TwoClocks)
}

// AgreedTime returns the cluster's time of day in Wall, or is refused if that may rest on one wrong clock.
const AgreedTime Verb = 41
