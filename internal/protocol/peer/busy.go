package peer

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A busy node waits graceFactor times a peer's longest delay, which includes one of its own. So does any node for a
// busy peer that is swamped, since its slack is bounded and would end long before that peer's usual delays.
const graceFactor = 3

// load is what a peer said of itself when it last pinged or answered.
type load struct{ busy, overworked bool }

// fellow is what a node keeps of a peer that has been in a sync set with it.
type fellow struct {
	said   load
	joined bool
	shard  shard.ID // One that both hold.
}

// Join notes that the peer and this node are members of a shard. It is then told when this node is busy.
func (p *Peer) Join(id shard.ID) { p.joined, p.shard = true, id }

func (p *Peer) tellLoad() {
	if p.joined && p.table.Busy() {
		p.Send(wire.Control, p.shard, &wire.Busy{})
	}
	if p.joined && p.table.local.Overworked {
		p.Send(wire.Control, p.shard, &wire.Overworked{})
	}
}

// stall is a long stop of this node, and the spell of delays that follows it. What stopped
// this node may have stopped its peers, and a backlog takes about as long as its stop.
type stall struct {
	length time.Duration
	at     shard.Instant // When the last stop ended.
	until  shard.Instant
}

func (s *stall) stopped(now shard.Instant, length time.Duration) {
	if s.delayed(now, length); length < outageAfter {
		return
	}
	if now >= s.until {
		s.length = 0
	}
	s.length, s.at, s.until = max(s.length, length), now, now.Add(calmAfter)
}

// delayed prolongs the spell, if a delay of any kind began in it.
func (s *stall) delayed(now shard.Instant, by time.Duration) {
	if by >= swampedFrom && now.Add(-by) < s.until {
		s.until = now.Add(calmAfter)
	}
}

// Habit returns how late the peer's answers are again and again, or zero.
func (p *Peer) Habit() time.Duration { return p.late.habitual(p.table.local.Now) }

// JudgeLoad decides whether this node is busy, from its own steps and from the least Habit
// of its fellow members. A node that never rests is on time, and only reads its sockets late.
func (t *Table) JudgeLoad(fellows time.Duration) {
	t.load = max(t.late.habitual(t.local.Now), fellows)
}

// Load returns how late this node is again and again, or zero.
func (t *Table) Load() time.Duration { return t.load }

// Busy reports that this node is short of processor time.
func (t *Table) Busy() bool { return t.load >= busyFrom }

// OnBusy takes the message that follows a busy peer's ping or answer.
func (p *Peer) OnBusy() { p.said.busy = true }

// Busy reports that the peer was short of processor time when it last pinged or answered.
func (p *Peer) Busy() bool { return p.said.busy }

// OnOverworked takes the message that follows an overworked peer's ping or answer.
func (p *Peer) OnOverworked() { p.said.overworked = true }

// Overworked reports that the peer's own work explained its delays when it last pinged or answered.
func (p *Peer) Overworked() bool { return p.said.overworked }

// Swamped reports that the peer or this node is far behind with its work, again and again.
func (p *Peer) Swamped() bool { return p.Slack() >= slackFactor*swampedFrom }

// covers reports that at some time, this node was getting over a stop that came after another.
func (s *stall) covers(at, after shard.Instant) bool { return s.at > after && at < s.until }

// SharesLoad reports that this node is about as hard pressed as a peer that has been its fellow
// member since a time. Replacing the peer would then only add to the work.
func (p *Peer) SharesLoad(since shard.Instant) bool {
	t := p.table
	return t.Busy() && p.said.busy && p.Habit() <= slackFactor*t.load || t.stall.covers(t.local.Now, since)
}

// Grace returns how much longer than usual to wait for a peer that has been a fellow
// member since a time, and has owed an answer since another. It is zero unless one is busy,
// and for a peer that cannot hear, whose answer no wait would bring.
func (p *Peer) Grace(since, owed shard.Instant) time.Duration {
	if p.deafSince(owed) {
		return 0
	}
	var wait time.Duration
	t := p.table
	stalled := t.stall.covers(owed, since)
	// Frames that waited out the stop do not show that the peer runs again. An answer does.
	if stalled && (p.answeredPing >= t.stall.at || t.Slack() > 0) {
		wait = t.stall.length
	}
	if t.Busy() || p.said.busy && p.Swamped() {
		wait = max(wait, graceFactor*max(p.late.worst(owed), p.lastTrip-p.RoundTrip()))
	}
	if t.Busy() || p.said.busy || stalled { // The wait counts from its last frame.
		wait = max(wait, p.Slack()) + max(0, p.HeardAt.Sub(owed))
	}
	return min(wait, MaxWait)
}

// Missed reports that a peer, which has been a fellow member since a time, still owes what a
// healthy one does within patience, and that load does not explain it.
func (p *Peer) Missed(owed shard.Instant, patience time.Duration, since shard.Instant) bool {
	local := p.table.local
	owed = max(owed, local.AwokeAt)
	// A late answer to an old ping does not show that the peer still hears, so it buys no more time.
	first := owed
	if len(p.unanswered) > 0 {
		first = min(first, max(p.unanswered[0], local.AwokeAt))
	}
	return p.overdue(owed, patience) &&
		(local.Now.Sub(first) > MaxWait || local.Now.Sub(owed) > patience+p.allowanceWith(p.Grace(since, owed)))
}

// Failed is Lost for such a peer.
func (p *Peer) Failed(patience time.Duration, since shard.Instant) bool {
	return p.Lost(patience) && (p.Down() || p.Missed(p.waitingSince, patience, since))
}
