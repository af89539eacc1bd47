package peer

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// habit is how many delays make a habit. Fewer are faults.
	habit = 3
	// maxDelays is how many are kept: the longest, and then the newest.
	maxDelays = 32
)

// lateness remembers the longest delays that a node has had and got over. A node
// that is short of processor time has many, and replacing it would add to the work.
type lateness []delay // Longest first.

type delay struct {
	length    time.Duration
	at, until shard.Instant // When it ended, and when it is forgotten.
}

func (l *lateness) observe(now shard.Instant, length time.Duration) {
	if length < minLateness {
		return
	}
	kept := slices.DeleteFunc(*l, func(d delay) bool { return d.until < now.Add(-length) || now.Sub(d.at) > usualPeriod })
	place := 0
	for i := range kept {
		if kept[i].length <= 8*length {
			kept[i].until = now.Add(calmAfter)
		}
		if kept[i].length > length {
			place++
		}
	}
	if kept = slices.Insert(kept, place, delay{length, now, now.Add(calmAfter)}); len(kept) > maxDelays {
		oldest := slices.MinFunc(kept[habit:], func(a, b delay) int { return cmp.Compare(a.at, b.at) })
		i := slices.Index(kept, oldest)
		kept = slices.Delete(kept, i, i+1)
	}
	*l = kept
}

// longest returns the nth longest delay that was still remembered at a time, or zero.
func (l lateness) longest(nth int, at shard.Instant) time.Duration {
	for _, d := range l {
		if d.until >= at {
			if nth--; nth == 0 {
				return d.length
			}
		}
	}
	return 0
}

func (l lateness) habitual(now shard.Instant) time.Duration { return l.longest(habit, now) }

func (l lateness) worst(at shard.Instant) time.Duration { return l.longest(1, at) }

func (l lateness) slack(now shard.Instant) time.Duration {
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

// UsualLateness returns how late a step of this node may be without surprise. Unlike Slack it has no bound.
func (t *Table) UsualLateness() time.Duration { return slackFactor * t.late.habitual(t.local.Now) }

// Slack returns the part of every peer's Slack that is due to this node.
func (t *Table) Slack() time.Duration { return t.late.slack(t.local.Now) }

// Slack returns how much longer than usual to wait for the peer, because it or this
// node has lately been slow again and again. It is zero between healthy nodes.
func (p *Peer) Slack() time.Duration {
	return max(p.late.slack(p.table.local.Now), p.table.Slack())
}
