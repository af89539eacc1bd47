package peer

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Pauses is what a node knows of stops of its clock in which a client may have given up a write.
type Pauses struct {
	FoundAt   shard.Instant // When the last one came to light.
	SuspectAt shard.Instant // Another may lie just before this.
}

// Date turns a date in the frame being handled into ours (F4). It is zero unless that
// boot had answered a ping by then.
func (p *Peer) Date(theirs freshness.Date) freshness.Date {
	return p.history.Date(theirs, p.table.local.Now)
}

// noticeStop takes a reading of the peer's clock. If that has run far ahead, ours has
// stood still, and every proof from before now may be older than it looks (F5).
func (p *Peer) noticeStop(read shard.Instant) {
	local := p.table.local
	lead := p.clock.Outran(read, local.Now)
	if lead == 0 {
		return
	}
	local.Lost += min(lead+p.RoundTrip()+freshness.OutrunBy, shard.MaxWriteTime)
	if lead >= shard.AwayAfter && p.clock.SampledAt() >= local.AwayAt[local.Self.Boot] {
		local.noteAbsence() // An older sample most likely shows the last one again.
	}
	switch local.StoppedAt = local.Now; {
	case lead < longStop:
	case p.clock.SampledAt() > local.Pauses.FoundAt:
		local.Pauses.FoundAt = local.Now
	default: // It is most likely the same pause, which each peer shows in its own time.
		local.Pauses.SuspectAt = local.Now
	}
}

// sendPong also tells of the last stop that this node has found.
func (p *Peer) sendPong(m wire.Pong) {
	if stoppedAt := p.table.local.StoppedAt; stoppedAt != 0 {
		p.Send(wire.Control, 0, &wire.DatedPong{Pong: m, StoppedAt: stoppedAt})
	} else {
		p.Send(wire.Control, 0, new(m))
	}
}

// Stopped takes the time at which the peer last found a stop of its clock, before the answer that
// tells it. A stop of ours that was as long would not show against that clock. So the peer counts time
// afresh, as if it had restarted (R6). That is no stop of ours, or one pause would spread to every node.
func (p *Peer) Stopped(at shard.Instant) {
	if at > p.stoppedAt {
		p.stoppedAt, p.timedSince, p.Lookout = at, p.table.local.Now, freshness.Lookout{}
	}
}

// NoticeLeap takes what this machine's wall clock has gained on its monotonic one since the last
// step. It may only have been set. But if the peers were paused too, nothing else shows the stop.
func (l *Local) NoticeLeap(gainMillis int64) {
	if gainMillis > freshness.OutrunBy.Milliseconds() {
		l.LeaptAt = l.Now
		l.Lost += time.Duration(min(gainMillis+1, shard.MaxWriteTime.Milliseconds())) * time.Millisecond
	}
	if gainMillis >= longStop.Milliseconds() {
		l.Pauses.SuspectAt = l.Now
	}
	if gainMillis >= shard.AwayAfter.Milliseconds() {
		l.noteAbsence()
	}
}

// NoticeAbsence takes the machine's own word that it was away, for a time that no clock need show.
func (l *Local) NoticeAbsence() { l.NoticeLeap(shard.AwayAfter.Milliseconds()) }

func (l *Local) noteAbsence() {
	if l.TrustsDisks {
		return
	}
	if l.AwayAt == nil {
		l.AwayAt = make(map[shard.BootID]shard.Instant)
	}
	l.AwayAt[l.Self.Boot] = l.Now
	l.Absences++
}

// SteadySince returns the time before which no proof may be anchored that serves a read (F5).
func (l *Local) SteadySince() shard.Instant { return max(l.StoppedAt, l.LeaptAt) }

// TimedSince returns the time from which the peer's next answer shows any stop of this node's
// clock. It reports false if there is nothing to compare that answer with.
func (p *Peer) TimedSince() (shard.Instant, bool) {
	return p.timedSince, p.clock.Keen(p.table.local.Now)
}

// SendProof queues a proof. A child's has its ticket, and the last position that it was sent.
func (p *Peer) SendProof(lane wire.Lane, id shard.ID, proof freshness.Proof, ticket wire.Ticket, sent shard.Position) {
	m := &p.table.proof
	m.Proof = wire.Proof{At: proof.At, Point: proof.Point, Ticket: ticket, Sent: sent}
	m.Anchor, m.Certain = proof.Date.Anchor, proof.Date.At
	p.Send(lane, id, m)
}
