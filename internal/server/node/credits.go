package node

import (
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// longestLine is how long the clients' line for steps may be before it takes no more writes.
const longestLine = 400 * time.Millisecond

// grantCredits runs inside a step, before the confirmation of a write that had its own step at takenAt.
func (c *client) grantCredits(takenAt shard.Instant, late bool) {
	e := &c.node.engine
	commit := max(e.beganAt.Sub(takenAt), 0) // This may be the write's own step, which began before it was taken.
	credits, changed := e.issuer.Grant(&c.account, late, commit, e.beganAt)
	if c.level < shard.Level6 {
		credits.Rate = 0
	}
	if changed {
		c.answerInStep(credits.Response())
	}
}

// flooded reports that the connection's new writes must be refused. Credits cannot hold back
// thousands of connections, since each has at least one, nor clients that are too old to know of them.
func (c *client) flooded(now shard.Instant) bool {
	e := &c.node.engine
	return !c.shared && (e.clients.longerThan(longestLine, now) || e.intake.longerThan(longestLine, now))
}

func (c *client) refuseInFlood(req *wire.Request) {
	c.node.engine.load.overloaded.Add(1)
	c.node.reads.meter.WriteFailed(wire.Overloaded)
	c.out = (&wire.Response{Call: req.Call, Verb: wire.Change, Refusal: *route.ErrFlood}).Append(c.out)
}
