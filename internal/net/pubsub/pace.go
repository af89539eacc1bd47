package pubsub

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// crowdedShare is the part of a subscriber's room, or the hub's, beyond which feeds keep their pace.
	crowdedShare = 4
	// catchUpTime is how long a paced feed takes for a millisecond of its log.
	catchUpTime = time.Millisecond * 3 / 4
	// maxPacedGap is the most that counts of the time between two messages.
	maxPacedGap shard.LogTime = 250
	// paceSlack is how much lost time a feed makes up for, such as a round trip for its next answer.
	paceSlack = 250 * time.Millisecond
)

// pace keeps a feed that has fallen behind from overrunning subscribers that had kept up. It is quicker than
// the messages were published, so a feed still catches up, and a slow subscriber holds up none that is current.
type pace struct {
	last shard.LogTime
	due  time.Time
}

// keep follows a message that was logged at some time.
func (p *pace) keep(ctx context.Context, at shard.LogTime) {
	gap := min(at-min(p.last, at), maxPacedGap)
	p.last, p.due = at, p.due.Add(time.Duration(gap)*catchUpTime)
	if early := time.Until(p.due); early > 0 {
		_ = clock.Sleep(ctx, early) // The feed ends with ctx.
	} else if early < -paceSlack {
		p.due = time.Now().Add(-paceSlack)
	}
}
