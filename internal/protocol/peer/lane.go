package peer

import "github.com/cascade-kv/cascade/internal/shard"

// A busy node reads its connections in turn. So load can make acknowledgements late, but it cannot
// hold them all back while stuckTrips pings go there and back, one after the other.
const stuckTrips = 5

// liveLane compares the lane that carries rounds with the one that carries pings.
type liveLane struct {
	began  [stuckTrips]shard.Instant // The last trips of pings since an append or a round was answered, oldest first.
	tripAt shard.Instant             // When the last of those ended, or that answer came.
}

// Acknowledged notes an answer to an append or a round, of any shard.
func (p *Peer) Acknowledged() { p.live = liveLane{tripAt: p.table.local.Now} }

func (l *liveLane) pingAnswered(sent, now shard.Instant) {
	if sent >= l.tripAt {
		copy(l.began[:], l.began[1:])
		l.began[stuckTrips-1], l.tripAt = sent, now
	}
}

func (l *liveLane) stuckAfter(t shard.Instant) bool { return l.began[0] > t }

// OnlyAnswersPings reports that no load explains why a peer that gets rounds has answered none.
func (p *Peer) OnlyAnswersPings() bool { return p.OnlyAnswersPingsAfter(0) }

// OnlyAnswersPingsAfter counts only the pings after a time, before which the peer may have owed nothing.
func (p *Peer) OnlyAnswersPingsAfter(t shard.Instant) bool {
	return p.live.stuckAfter(t) && !p.Healing()
}

// Led notes an append or a round from the peer, of any shard.
func (p *Peer) Led() { p.leading = liveLane{tripAt: p.table.local.Now} }

// StoppedLeading reports that no load explains why no round has come from a primary.
func (p *Peer) StoppedLeading() bool { return p.leading.stuckAfter(0) && !p.Healing() }
