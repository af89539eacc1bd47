package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

const readsItsLog = "it restarted, and waits for a slow read of its log"

// checkedPoints are those of other copies that a log was found to contain. A slow device has only
// a few at hand at a time, and a decision needs them all at one moment.
type checkedPoints struct {
	last   shard.Point // Of the log. Its hash covers all that it contains.
	points map[shard.Point]bool
	unread bool // A point was not at hand, so no decision may rest on what lacks has said. The decider clears it first.
}

// lacks reports that the log is known not to contain a point. It does not wait for the device.
func (k *checkedPoints) lacks(c *replica.Copy, p shard.Point) bool {
	if k.last != c.Last() || k.points == nil {
		k.last, k.points = c.Last(), map[shard.Point]bool{}
	}
	switch {
	case k.points[p]:
	case !c.AtHand(p.Position):
		k.unread = true
	case c.Holds(p):
		k.points[p] = true
	default:
		return !c.Contains(p)
	}
	return false
}

// mayGoFurther reports that a log which ends here may hold a commit that c's does not, unless c's contains that end.
func mayGoFurther(c *replica.Copy, last shard.Point) bool {
	return c.Config().Generation.Continues(last) && last.Epoch >= c.Last().Epoch
}
