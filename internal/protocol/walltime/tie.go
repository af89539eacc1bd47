package walltime

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Tie is two clocks that disagree, with no third to decide. The last agreed time may favour one, but
// after a pause of both machines that is the one which stayed behind. The zero Tie is none.
type Tie struct {
	host string // The other one.
	most offset // The most that its clock reads.
	lead offset // How far this node's clock is ahead of it.
}

// Tied reports that there is a tie.
func (t Tie) Tied() bool { return t.lead != 0 }

// DisputedUntil returns the time that the later clock shows, or zero if there is no tie. A key that is due
// by then may be alive or not. Nothing may use it, unless its deadline has passed for certain (W3).
func (t Tie) DisputedUntil(now shard.Instant, own shard.WallTime) shard.WallTime {
	if !t.Tied() {
		return 0
	}
	return max(own, shard.WallTime(t.most+millis(now)))
}

// String says of a node what it hears, for refusals and status.
func (t Tie) String() string {
	direction := "ahead of"
	if t.lead < 0 {
		direction = "behind"
	}
	gap := between(shard.WallTime(t.lead), 0).Abs().Round(100 * time.Millisecond)
	return fmt.Sprintf("%s, and its own is %v %s that of %s", wire.TwoClocks, gap, direction, t.host)
}

// findTie follows a vote. onlyTwo says that it had two clocks, which disagreed.
//
// A clock that gets ahead of a larger vote ties with it too, until another host has answered since. Its
// machine may have been paused with this one, and the votes against it are then from before the pause.
func (c *Clock) findTie(own offset, now shard.Instant, onlyTwo bool) {
	if c.aheadSince == nil {
		c.aheadSince = make(map[string]shard.Instant)
	}
	for host, s := range c.samples {
		if !c.Hears(host, now) {
			continue
		}
		s = s.aged(now)
		ahead := s.least > c.latest && !s.least.agrees(c.latest)
		if !ahead {
			delete(c.aheadSince, host)
		} else if c.aheadSince[host] == 0 {
			c.aheadSince[host] = now
		}
		vote, cast := c.voteOf(s, own, now)
		ties := onlyTwo && cast || ahead && !c.anotherAnsweredSince(host, c.aheadSince[host])
		// The furthest, and then the name, so that the map's order decides nothing.
		if ties && (!c.Tie.Tied() || cmp.Or(cmp.Compare(s.most, c.Tie.most), cmp.Compare(host, c.Tie.host)) > 0) {
			c.Tie = Tie{host: host, most: s.most, lead: own - vote}
		}
	}
}

func (c *Clock) anotherAnsweredSince(host string, since shard.Instant) bool {
	for other := range c.samples {
		if other != host && c.AnsweredSince(other, since) {
			return true
		}
	}
	return false
}

// between returns how far one time is ahead of another, up to a century. A Duration holds little more.
func between(t, other shard.WallTime) time.Duration {
	const century = shard.WallTime(100 * 365 * 24 * time.Hour / time.Millisecond)
	return time.Duration(min(max(t-other, -century), century)) * time.Millisecond
}

// Unknown reports that the span is too wide to tell anyone the time, as it is in a tie that follows no agreed time.
func (s Span) Unknown() bool { return s.Latest-s.Earliest > shard.WallTime(Tolerance.Milliseconds()) }
