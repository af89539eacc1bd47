package peer

import "github.com/cascade-kv/cascade/internal/shard"

// A busy node reads its connections in turn. So load can make acknowledgements late, but it cannot
// hold them all back while stuckTrips pings go there and back, one after the other.
const stuckTrips = 5

// liveLane compares the lane that carries rounds with the one that carries pings.
type liveLane struct {
	trips  int           // Of pings, since the last answer to an append or a round.
	tripAt shard.Instant // When the last of those ended, or that answer came.
}

// Acknowledged notes an answer to an append or a round, of any shard.
func (p *Peer) Acknowledged() { p.live = liveLane{tripAt: p.table.local.Now} }

func (l *liveLane) pingAnswered(sent, now shard.Instant) {
	if sent >= l.tripAt {
		l.trips, l.tripAt = l.trips+1, now
	}
}

// OnlyAnswersPings reports that no load explains why a peer that gets rounds has answered none.
func (p *Peer) OnlyAnswersPings() bool { return p.live.trips >= stuckTrips && !p.Healing() }

// Led notes an append or a round from the peer, of any shard.
func (p *Peer) Led() { p.leading = liveLane{tripAt: p.table.local.Now} }

// StoppedLeading reports that no load explains why no round has come from a primary.
func (p *Peer) StoppedLeading() bool { return p.leading.trips >= stuckTrips && !p.Healing() }
