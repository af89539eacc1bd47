package cascade

import (
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// barrierWait is how long Token waits for the positions that replace a barrier.
	barrierWait = time.Second
	// barrierRest follows such a wait in vain. A shard is down then, or Token holds up its own answers in a callback.
	barrierRest = 30 * time.Second
)

// pastBarrier returns what stands for a session in these shards, or in all, with no plain barrier if it can.
// Each Resume begins such a barrier anew, so a cookie would make its user's reads wait for the primary for ever.
func (c *Client) pastBarrier(seen *route.Session, only []ShardID) *route.Session {
	if !seen.BehindPlainBarrier() {
		return seen
	}
	past := c.NewSession().seen
	switch {
	case c.shards > maxStartShards: // Their token has room for a name, and the present covers every position.
		past.Follow(route.NameMoment())
	case clock.Now() < shard.Instant(c.keepsBarriersUntil.Load()):
		return seen
	case c.readInto(seen, c.theseOrAll(only), barrierWait):
		past.MergePositions(seen)
	default:
		c.keepsBarriersUntil.Store(int64(clock.Now().Add(barrierRest)))
		return seen
	}
	return past
}
