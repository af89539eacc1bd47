package poll

import "github.com/cascade-kv/cascade/internal/shard"

// A connection becomes thin after thinAfter long gaps in a row, and brisk again after briskAfter short ones.
// So a caller who makes one request after another waits for a tick at most that often.
const thinAfter, briskAfter = 4, 2

// habit tells a thin connection, whose requests come far apart, from a brisk one, which never waits for a tick.
type habit struct {
	heardAt shard.Instant
	against uint8 // Gaps in a row that were of the other kind.
	thin    bool
}

// hear notes input, and reports that thin has changed.
func (h *habit) hear(now shard.Instant) (changed bool) {
	long := now.Sub(h.heardAt) > briskGap
	if h.heardAt = now; long == h.thin {
		h.against = 0
		return false
	}
	if h.against++; long && h.against < thinAfter || !long && h.against < briskAfter {
		return false
	}
	h.thin, h.against = long, 0
	return true
}

// crowd judges whether thin connections have enough input to share ticks.
type crowd struct {
	since  shard.Instant
	inputs int
	dense  bool
}

func (c *crowd) hear(inputs int, now shard.Instant) {
	c.inputs += inputs
	if periods := int(now.Sub(c.since) / crowdPeriod); periods > 0 {
		*c = crowd{since: now, dense: c.inputs/periods >= leastCrowd}
	}
}
