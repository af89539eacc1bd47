package core

import (
	"cmp"
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ClockCheck is what other hosts' clocks have shown of this node's (F5). A sighting is
// not enough for that, since a host's first answer has nothing to be compared with.
type ClockCheck struct {
	Through   shard.Instant // Every stop before this has been found or is suspected.
	StoppedAt shard.Instant // When the last one was found.
	Pauses    peer.Pauses
	Lost      time.Duration
	Told      ToldTime     // By the answer to the newest ping that has one.
	Tie       walltime.Tie // It comes with Through, so that no read goes by an answer before the tie that it showed.
}

// ToldTime is a reading of another host's wall clock, which was taken between two of this node's.
type ToldTime struct {
	Wall         shard.WallTime
	Asked, Heard shard.Instant
}

// At returns the least that that clock reads at a later time.
func (t ToldTime) At(now shard.Instant) shard.WallTime {
	return t.Wall + shard.WallTime(now.Sub(t.Heard).Milliseconds())
}

// Latest returns the most that that clock read at a time of this node's, unless the node's
// clock has stood still between the question and a later such time.
func (t ToldTime) Latest(at shard.Instant) shard.WallTime {
	return t.Wall + shard.WallTime(at.Sub(t.Asked).Milliseconds())
}

// ClockCheck returns the newest.
func (c *Core) ClockCheck() ClockCheck {
	check := ClockCheck{Through: c.lookouts.compared, StoppedAt: c.host.StoppedAt, Pauses: c.host.Pauses, Lost: c.host.Lost, Told: c.lookouts.told, Tie: c.host.Clocks.Tie}
	if c.findNeighbours(); c.lookouts.alone {
		check.Through = math.MaxInt64
	}
	return check
}

// WantClockCheck asks for a new one.
func (c *Core) WantClockCheck() {
	if p := cmp.Or(c.quickest(c.continuesCheck), c.quickest(c.mayLookOut)); p != nil {
		p.Hurry()
	}
}

// continuesCheck reports that a peer's next answer would cover all the time since the last check.
func (c *Core) continuesCheck(p *peer.Peer) bool {
	since, timed := p.TimedSince()
	return timed && since <= c.lookouts.compared && c.mayLookOut(p) && !p.Lost(checkPatience)
}

// compareClocks comes before the peer takes the answer. A peer that is new, or has restarted, shows
// no stop from before its first answer. If no other is left to ask, one has to be suspected there.
func (c *Core) compareClocks(from *peer.Peer, m *wire.Pong) {
	l, host := &c.lookouts, c.host
	since, timed := from.TimedSince()
	if m.Asker != host.Self.Boot || m.Sent > host.Now || !timed || !c.mayLookOut(from) {
		return
	}
	if since > l.compared {
		if c.quickest(c.continuesCheck) != nil {
			return
		}
		host.Pauses.SuspectAt = max(host.Pauses.SuspectAt, since)
	}
	l.compared = max(l.compared, m.Sent)
}

// LostTime returns peer.Local.Lost. A write's StartBy is on a clock that includes it.
func (c *Core) LostTime() time.Duration { return c.host.Lost }
