package route

import "github.com/cascade-kv/cascade/internal/shard"

// maxBusyCopies is how many nodes may be at work on one query. A single one that is late may just have a bad disk.
const maxBusyCopies = 2

// keepsNodesBusy reports that a query is open on several nodes that have answered later requests. It is then slow
// by itself, and a further copy would only spend seconds on it too. Past longQuery, the nodes are suspect again.
func (c *call) keepsNodesBusy(now shard.Instant) bool {
	if !c.query || now.Sub(c.began) > longQuery {
		return false
	}
	busy := 0
	for _, a := range c.attempts {
		if n := a.peer.conn; a.stage == sent && n != nil && n.heardAt > c.began.Add(hedgeDelay) && !a.peer.failed(now) {
			busy++
		}
	}
	return busy >= maxBusyCopies
}
