package syncset

import (
	"cmp"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A member takes itself for busy if both others answer it late. If both say that they are busy, the delay may
// well be theirs. So it pings a few followers, and one that answers on time shows that it reads on time.

const (
	// alibiAfter is how long those are pinged before their answers can have shown a habit.
	alibiAfter = 3 * time.Second
	// The members must be alibiFactor times as late. Less is the spread among equally full machines.
	alibiFactor = 4
)

// alibi is what followers' answers show of this node's own lateness.
type alibi struct {
	since  shard.Instant // It has been sought in every tick since then.
	sought bool          // In this tick, like the next two.
	found  bool
	habit  time.Duration // The least among those that answer.
}

func (s *Set) seekAlibi() {
	a, config := &s.node.load.alibi, s.copy.Config()
	busy := func(m shard.Member) bool { return m != s.host.Self && s.host.Peers.Get(m.Node).Busy() }
	if a.sought || count(config.Members, busy) < shard.FullSet-1 {
		return
	}
	a.sought, a.since = true, cmp.Or(a.since, s.host.Now)
	asked := 0
	for _, option := range s.ranked([]shard.Member{s.host.Self}).options {
		if _, listed := config.Listed(option.ID); listed {
			continue
		}
		if option.Watch(pingEvery); option.Answers(reportLife) && (!a.found || option.Habit() < a.habit) {
			a.found, a.habit = true, option.Habit()
		}
		if asked++; asked == firstOptions {
			return
		}
	}
}

// discount ends a tick. It returns how much of the members' lateness may be this node's own.
func (a *alibi) discount(fellows time.Duration, now shard.Instant) time.Duration {
	if a.found && now.Sub(a.since) >= alibiAfter && alibiFactor*a.habit < fellows {
		fellows = a.habit
	}
	if !a.sought {
		a.since = 0
	}
	a.sought, a.found = false, false
	return fellows
}
