package tree

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// catchUp shares one budget among all the children that a node is bringing up to
// date, in turns (T5). It uses the bulk lane, so live feeds never wait for it.
type catchUp struct {
	queue    []*backlog
	pumpedAt shard.Instant
	credit   int // Left of the budget. A slice may overdraw it.
	// paidUntil is when each node that builds copies at the operator's pace may have more.
	paidUntil map[*peer.Peer]shard.Instant
	uplink    uplink
}

// backlog is a child that is fed from the log.
type backlog struct {
	*child
	far bool // It is in another region.
	// covered is the commit position when it attached, plus the entries sent since at
	// no charge. Those match what commits meanwhile, so the budget is on top of the live rate.
	covered shard.Position
}

func (u *catchUp) add(ch *child) {
	b, layout := ch.branch, ch.branch.host.Layout
	far := layout.RegionOf(ch.peer.ID) != layout.RegionOf(b.host.Self.Node)
	if len(u.queue) == 0 { // The time with nothing to send earns no budget.
		u.pumpedAt = max(u.pumpedAt, b.host.Now.Add(-pumpEvery))
	}
	u.queue = append(u.queue, &backlog{child: ch, far: far, covered: b.copy.Committed().Position})
}

// pump spends the budget if it is due. It returns when it is next due, or zero.
func (u *catchUp) pump(now shard.Instant) shard.Instant {
	if len(u.queue) == 0 {
		return 0
	}
	if due := u.pumpedAt.Add(pumpEvery); now < due {
		return due
	}
	u.credit = min(u.credit, 0) + u.budget(now)
	u.pumpedAt = now
	for work, idle := 0, 0; u.credit > 0 && work < maxPumpCost && idle < len(u.queue); {
		next := u.queue[0]
		sent := u.serve(next)
		if work, u.credit, idle = work+sent.cost(), u.credit-sent.charged(sent.cost()), idle+1; sent.bytes > 0 {
			idle = 0
		}
		u.queue = append(u.queue[1:], next)
	}
	u.queue = slices.DeleteFunc(u.queue, func(b *backlog) bool { return b.gone || b.pace != wire.CatchingUp })
	return now.Add(pumpEvery)
}

// serve gives a child its turn. A move is in no hurry, so it keeps to the operator's pace.
func (u *catchUp) serve(ch *backlog) (sent slice) {
	host := ch.branch.host
	if !host.Layout.Arriving(ch.branch.copy.ID, ch.peer.ID) {
		return ch.send()
	}
	if paid := u.paidUntil[ch.peer]; paid <= host.Now {
		if sent = ch.send(); u.paidUntil == nil {
			u.paidUntil = map[*peer.Peer]shard.Instant{}
		}
		takes := time.Duration(sent.charged(sent.bytes)) * time.Second / time.Duration(host.Layout.Policy.Pace())
		u.paidUntil[ch.peer] = max(paid, host.Now.Add(-pumpEvery)).Add(takes)
	}
	return sent
}

// budget returns what one pump may spend. Commits wait for a member's steps, and
// for its pings to get through, so it spends less, and heeds its long links. Those went
// on carrying while a step was late, so it makes up for the pumps that it has missed.
func (u *catchUp) budget(now shard.Instant) int {
	if !slices.ContainsFunc(u.queue, func(b *backlog) bool { return b.branch.copy.IsMember() }) {
		return pumpCost
	}
	pumps := float64(now.Sub(u.pumpedAt) / pumpEvery)
	return int(pumpCost / 2 * min(pumps*u.uplink.review(now, u.queue), 1))
}

// uplink finds the share of its budget that a member's long links carry without a queue.
type uplink struct {
	share    float64
	reviewAt shard.Instant
	draining bool
}

func (l *uplink) review(now shard.Instant, queue []*backlog) float64 {
	far, queueing, trip := false, time.Duration(0), time.Duration(0)
	for _, b := range queue {
		if b.far {
			b.peer.Watch(uplinkPingEvery)
			far, queueing, trip = true, max(queueing, b.linkQueueing()), max(trip, b.peer.RoundTrip())
		}
	}
	queued, next := queueing > maxQueueing, now.Add(uplinkPingEvery+trip/2)
	switch {
	case !far:
		return 1
	case l.share == 0 || now.Sub(l.reviewAt) > childLife:
		*l = uplink{share: firstShare, reviewAt: next}
	case queued: // One queue costs most of the share, however long it takes to drain.
		if !l.draining {
			l.share = max(l.share/3, minShare)
		}
		l.draining, l.reviewAt = true, next
		return minShare
	case now >= l.reviewAt:
		*l = uplink{share: min(l.share*shareGrowth, 1), reviewAt: next}
	}
	return l.share
}

// linkQueueing returns the delay of the child's answers that this node's own late steps do not explain.
func (ch *backlog) linkQueueing() time.Duration {
	return ch.peer.Queueing() - ch.branch.host.Peers.Slack()
}

// slice is the part of a log that a child gets in one turn.
type slice struct {
	bytes, entries int
	free           int // Entries that only keep up with the live rate.
}

func (s slice) cost() int { return s.bytes + s.entries*entryCost }

// charged returns the part of the slice's bytes or cost that counts against a limit.
func (s slice) charged(whole int) int { return whole * (s.entries - s.free) / max(s.entries, 1) }

// send sends one slice of the log.
func (ch *backlog) send() (sent slice) {
	b, from := ch.branch, ch.sent
	if ch.pace != wire.CatchingUp || ch.peer.Backlog(wire.Bulk) >= bulkBacklog || !b.maySend(ch.child) {
		return slice{}
	}
	committed := b.copy.Committed().Position
	if sent.bytes = b.sendEntries(ch.child, wire.Bulk, sliceBytes); sent.bytes > 0 {
		entries := ch.sent - from
		free := min(entries, committed-min(committed, ch.covered))
		ch.covered += free
		sent.entries, sent.free = int(entries), int(free)
	}
	b.sendProof(ch.child, wire.Bulk)
	if !ch.gone && ch.sent >= committed {
		// The live lane could overtake this one, so the child asks for the switch.
		ch.pace = wire.CaughtUp
		ch.peer.Send(wire.Bulk, b.copy.ID, &wire.Feed{Ticket: ch.ticket, Pace: ch.pace})
	}
	return sent
}
