package peer

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// latenessWindow is how long a delay is remembered, at least, unless none follows for calmAfter.
	calmAfter      = 3 * time.Second
	latenessWindow = 8 * time.Second
	// minLateness is the shortest delay that counts.
	minLateness = 20 * time.Millisecond
	// habit is how many delays in a window make a habit. Fewer are faults.
	habit = 3
	// Waits grow by slackFactor times a habitual delay, up to maxSlack. A failover
	// then still ends before the followers run out of proof.
	slackFactor = 4
	maxSlack    = 1500 * time.Millisecond
)

// lateness remembers the longest delays that a node has had and got over. A node
// that is short of processor time has many, and replacing it would add to the work.
type lateness struct {
	longest [habit]time.Duration // In this window, shortest first.
	before  time.Duration        // The habitual delay of the window before.
	endsAt  shard.Instant
	lastAt  shard.Instant // Of the last delay that was not tiny beside those.
}

func (l *lateness) observe(now shard.Instant, delay time.Duration) {
	if delay < minLateness {
		return
	}
	if now >= l.endsAt || now.Sub(l.lastAt) > 2*calmAfter {
		last := l.longest[0]
		if now.Sub(l.lastAt) > calmAfter {
			last = 0
		}
		*l = lateness{before: last, endsAt: now.Add(latenessWindow)}
	}
	l.longest[0] = max(l.longest[0], delay)
	slices.Sort(l.longest[:])
	if delay >= max(l.before, l.longest[0])/8 {
		l.lastAt = now
	}
}

func (l *lateness) habitual(now shard.Instant) time.Duration {
	if now.Sub(l.lastAt) > calmAfter {
		return 0
	}
	return max(l.before, l.longest[0])
}

// worst returns the longest delay that was still remembered at a time.
func (l *lateness) worst(at shard.Instant) time.Duration {
	if at.Sub(l.lastAt) > calmAfter {
		return 0
	}
	return max(l.before, l.longest[habit-1])
}

func (l *lateness) slack(now shard.Instant) time.Duration {
	return min(slackFactor*l.habitual(now), maxSlack)
}

// Lateness returns the most by which the peer's answers have lately been late, if they
// have been again and again. The habitual delay would trail a load that has just risen.
func (p *Peer) Lateness() time.Duration {
	if p.Habit() != 0 {
		return p.late.worst(p.table.local.Now)
	}
	return 0
}

// Late notes that this node began a step so much later than it meant to.
func (t *Table) Late(by time.Duration) {
	t.late.observe(t.local.Now, by)
	t.stall.stopped(t.local.Now, by)
}

// Slack returns the part of every peer's Slack that is due to this node.
func (t *Table) Slack() time.Duration { return t.late.slack(t.local.Now) }

// Slack returns how much longer than usual to wait for the peer, because it or this
// node has lately been slow again and again. It is zero between healthy nodes.
func (p *Peer) Slack() time.Duration {
	return max(p.late.slack(p.table.local.Now), p.table.Slack())
}
