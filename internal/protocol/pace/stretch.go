package pace

import "time"

const (
	stretchShare = 8
	maxStretch   = 24 * time.Millisecond
)

// Stretch returns the least time between batches of writes, when writes take this much
// longer than their round trips anyway. Batches cost more than the writes in them, so
// fewer of them give a cluster that has fallen behind the room to catch up.
func Stretch(excess time.Duration) time.Duration { return min(excess/stretchShare, maxStretch) }
