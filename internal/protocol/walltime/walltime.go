package walltime

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

// rounding bounds what whole milliseconds add to the difference of two readings.
const rounding offset = 2

// offset is a wall clock less this node's monotonic clock, in milliseconds. It stays
// the same until that wall clock is set, but for drift.
type offset int64

func millis(i shard.Instant) offset { return offset(time.Duration(i).Milliseconds()) }

func offsetOf(wall shard.WallTime, at shard.Instant) offset { return offset(wall) - millis(at) }

func (o offset) distance(other offset) offset { return max(o-other, other-o) }

func (o offset) agrees(other offset) bool {
	return o.distance(other) <= offset(Tolerance.Milliseconds())
}

// sample bounds the offset of another host's clock.
type sample struct {
	least, most offset
	at          shard.Instant // When the question was sent.
}

// aged allows for the drift until a later time.
func (s sample) aged(now shard.Instant) sample {
	drift := millis(now)/freshness.DriftDivisor - millis(s.at)/freshness.DriftDivisor // So that short spans add up.
	return sample{s.least - drift, s.most + drift, now}
}

// vote returns the time nearest to own that the host may have, if the two agree. So a
// slow link moves no correct clock, and adds nothing to a pause too short to be noticed.
func (s sample) vote(own offset) offset {
	if nearest := min(max(own, s.least), s.most); nearest.agrees(own) {
		return nearest
	}
	return s.least + (s.most-s.least)/2
}

// Span is a time that is known to lie between two bounds. A
// deadline is set from Latest and has passed by Earliest, so doubt never shortens a life.
type Span struct{ Earliest, Latest shard.WallTime }

// Exactly returns the Span of a time that is not in doubt.
func Exactly(t shard.WallTime) Span { return Span{t, t} }

// Reading is the outcome of a vote. The monotonic clock carries it on.
type Reading struct {
	earliest, latest offset
	// Agreed says that it rests on more than one host's clock.
	Agreed bool
	Tie    Tie
}

// At returns the time at an instant when this node's wall clock reads own.
func (r Reading) At(now shard.Instant, own shard.WallTime) Span {
	carry := func(o offset) shard.WallTime {
		if o.distance(offsetOf(own, now)) <= rounding {
			return own
		}
		return shard.WallTime(o + millis(now))
	}
	return Span{carry(r.earliest), carry(r.latest)}
}

// Clock holds what a node knows of other hosts' wall clocks. The zero Clock knows nothing.
type Clock struct {
	Reading
	samples map[string]sample // By host. This node's own is not among them.
	// aheadSince has, by host, when its clock was first seen to be ahead of the vote.
	aheadSince map[string]shard.Instant
	votes      []offset
	survey     survey
	bounds     bounds
	agreed     offset        // The last time that was.
	gain       sample        // The last answer that showed a small gain on this node's monotonic clock.
	hintAt     shard.Instant // When any clock last gained on it, this node's wall clock included.
	lastOwn    offset        // At the last vote.

	own       offset        // At the first vote or the last jump, so that small jumps add up.
	jumpedAt  shard.Instant // When its own clock last jumped. Earlier answers do not vote.
	stoppedAt shard.Instant
	jumped    bool // No other host has voted since, or only one that disagrees.
	stopped   bool // That jump may have been a stop of the monotonic clock.
}

// Sure reports that a time has been agreed, and that nothing has put it in doubt since.
func (c *Clock) Sure(now shard.Instant, wall shard.WallTime) bool {
	c.noticeJump(now, offsetOf(wall, now))
	return c.Agreed && !c.jumped
}

// noticeJump doubts all that is known once the wall clock moves against the monotonic one.
// Either it was set, or the other stood still in a paused machine. Only new answers tell which.
func (c *Clock) noticeJump(now shard.Instant, own offset) {
	if len(c.votes) == 0 {
		c.own = own
	} else if !own.agrees(c.own) {
		c.own = own
		c.doubt(now)
	}
}

// Stopped takes the time at which the monotonic clock was last found to have stood still (F5).
func (c *Clock) Stopped(at shard.Instant) {
	if at > c.stoppedAt {
		c.doubt(at)
		c.stoppedAt, c.jumped, c.stopped = at, true, true
	}
}

// Unsteady reports, before its answer is observed, that another host's two clocks have not
// kept step either, or are new here. Its monotonic one then cannot show that ours ran on.
func (c *Clock) Unsteady() {
	for _, s := range c.samples {
		if s.at >= c.jumpedAt {
			return // The jump has been judged.
		}
	}
	c.stopped = c.jumped
}

// Step follows how far another node's wall clock is ahead of its monotonic one.
type Step struct{ lead offset }

// Kept takes readings of both, and reports that neither has jumped or stood still since the last.
func (s *Step) Kept(wall shard.WallTime, read shard.Instant) bool {
	last := s.lead
	s.lead = offsetOf(wall, read)
	return s.lead.agrees(last)
}

// doubt voids the answers to questions from before a time at which one of this node's
// clocks was found to have jumped or stood still.
func (c *Clock) doubt(at shard.Instant) {
	if at > c.jumpedAt {
		c.jumpedAt, c.jumped = at, true
	}
}

// Observe takes what another host's wall clock read between sent and now. It reports
// that the clock is ahead of the last Reading or Bounds, which calls for a Vote.
func (c *Clock) Observe(host string, wall shard.WallTime, sent, now shard.Instant) (ahead bool) {
	old, known := c.samples[host]
	if sent < old.at || sent > now {
		return false
	}
	s := sample{offsetOf(wall, now) - rounding, offsetOf(wall, sent) + rounding, sent}
	ahead = known && c.noteGain(old.aged(now), s, now)
	// A slow answer says little. An earlier one narrows it, unless either host's clock has jumped since.
	known = known && old.at >= c.jumpedAt
	if old = old.aged(now); known && s.most-s.least > old.most-old.least && old.least <= s.most && s.least <= old.most {
		s.least, s.most = max(s.least, old.least), min(s.most, old.most)
	}
	if c.samples == nil {
		c.samples = make(map[string]sample)
	}
	c.samples[host] = s
	return ahead || s.least > c.earliest && s.least.agrees(c.agreed) || c.moves(s)
}

// noteGain keeps an answer that may show a short pause, and reports that only a Vote can tell how long that was.
func (c *Clock) noteGain(old, s sample, now shard.Instant) bool {
	if s.least <= old.most {
		return false
	}
	// A slower answer that shows less of the same pause must not replace an earlier one.
	if c.hintAt = now; s.least.agrees(c.agreed) && (s.least > c.gain.aged(now).least || now.Sub(c.gain.at) > AskEvery) {
		c.gain = s
	}
	return true
}

// Forget ends the vote of a host, whose clock may now answer under another name.
func (c *Clock) Forget(host string) {
	delete(c.samples, host)
	delete(c.aheadSince, host)
}

// Hears reports whether a host has a vote.
func (c *Clock) Hears(host string, now shard.Instant) bool {
	return c.heardWithin(host, sampleLife, now)
}

// AnsweredSince reports whether a host's vote answers a question from this time or later.
func (c *Clock) AnsweredSince(host string, since shard.Instant) bool {
	s, known := c.samples[host]
	return known && s.at >= max(since, c.jumpedAt)
}

func (c *Clock) heardWithin(host string, d time.Duration, now shard.Instant) bool {
	s, known := c.samples[host]
	return known && s.at >= c.jumpedAt && now.Sub(s.at) <= d
}

// Vote renews the Reading, with the median of the hosts' clocks. A tie goes to the
// clock that is nearer to the last agreed time, which is the one that was not set.
func (c *Clock) Vote(now shard.Instant, wall shard.WallTime) {
	own := offsetOf(wall, now)
	c.noticeJump(now, own)
	if len(c.votes) > 0 && own > c.lastOwn+rounding {
		c.hintAt = now
	}
	c.lastOwn = own
	c.votes = append(c.votes[:0], own)
	confirmed := false
	for host, s := range c.samples {
		if s = s.aged(now); c.Hears(host, now) {
			if vote, cast := c.voteOf(s, own, now); cast {
				c.votes = append(c.votes, vote)
				confirmed = confirmed || s.vote(c.agreed).agrees(c.agreed)
			}
		}
	}
	slices.Sort(c.votes)
	n := len(c.votes)
	low, high := c.votes[(n-1)/2], c.votes[n/2]
	tied := n == 2 && !low.agrees(high)
	if c.jumped && tied && (c.stopped || !confirmed) {
		c.Agreed = false // A pause may have left the last agreed time behind.
	}
	c.jumped = c.jumped && (n == 1 || tied)
	c.stopped = c.stopped && c.jumped
	switch {
	case c.Agreed && n == 1: // The last agreed time runs on.
		c.agree(c.agreed, c.agreed, c.agreed)
	case c.Agreed:
		c.agree(low, high, c.agreed)
	case n > 1 && !tied:
		c.agree(low, high, own)
	default:
		c.Reading = Reading{earliest: low, latest: high}
	}
	c.findTie(own, now, tied)
	c.allowForPause(own, now)
	c.widen(own, now, n > 1 && !tied)
}

// voteOf returns a host's vote. If a quick answer disagrees with this node's clock, a slow one
// sides with that where it can, and has no vote if it fits both.
func (c *Clock) voteOf(s sample, own offset, now shard.Instant) (vote offset, cast bool) {
	if vote = s.vote(own); s.least.agrees(s.most) {
		return vote, true
	}
	fitsOwn, fitsRival := vote.agrees(own), false
	for host, quick := range c.samples {
		rival := quick.aged(now).vote(own)
		if quick.least.agrees(quick.most) && c.Hears(host, now) && !rival.agrees(own) && s.vote(rival).agrees(rival) {
			if !fitsRival || rival < vote { // The least, so that the map's order decides nothing.
				vote, fitsRival = rival, true
			}
		}
	}
	return vote, !fitsOwn || !fitsRival
}

// allowForPause covers a pause that is too short to void the votes, which are then behind by
// its length. A host whose clock has gained may lengthen a life. To end one, it takes a host
// and this node's own wall clock, both ahead of the vote, or after such a gain any two hosts.
func (c *Clock) allowForPause(own offset, now shard.Instant) {
	if !c.Agreed {
		return
	}
	for host, s := range c.samples {
		if both := min(own, s.aged(now).least); both > c.earliest && both.agrees(c.agreed) && c.Hears(host, now) {
			c.earliest, c.latest = both, both
		}
	}
	if g := c.gain.aged(now); now.Sub(c.gain.at) <= sampleLife && g.least > c.latest && g.least.agrees(c.agreed) {
		c.latest = g.least
		c.earliest = min(c.shownByTwo(now), c.latest)
	}
	// The clock that gained may be wrong, if only a little. It is then no measure of the pause, but this node's wall clock is right.
	if c.hintAt != 0 && now.Sub(c.hintAt) <= sampleLife && own > c.latest && own.agrees(c.agreed) {
		c.latest = own
	}
}

// shownByTwo returns the furthest time, from the vote to a little past it, that two other hosts have shown.
func (c *Clock) shownByTwo(now shard.Instant) offset {
	first, second := c.earliest, c.earliest
	for host, s := range c.samples {
		if least := s.aged(now).least; least.agrees(c.agreed) && c.Hears(host, now) {
			first, second = max(first, least), max(second, min(first, least))
		}
	}
	return second
}

func (c *Clock) agree(low, high, near offset) {
	if high.distance(near) < low.distance(near) {
		low = high
	}
	c.Reading, c.agreed = Reading{earliest: low, latest: low, Agreed: true}, low
}

// Skew returns how far this node's wall clock is ahead of the others, or below zero behind.
func (r Reading) Skew(now shard.Instant, own shard.WallTime) time.Duration {
	span := r.At(now, own)
	others := span.Earliest
	if others == own {
		others = span.Latest
	}
	return between(own, others)
}
