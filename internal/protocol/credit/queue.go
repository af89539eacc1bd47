package credit

import (
	"container/heap"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// While both kinds wait, one write in lateOneIn is a late one. Callers that each wait for an answer would otherwise starve those.
	lateOneIn = 8
	// A shard is quiet if it has under one in quietShare of the open writes of the average write's shard, over about shardSamples writes.
	quietShare   = 4
	shardSamples = 64
	// A queue has grown once it holds one in growthShare more. Callers that each wait for an answer never add that.
	growthShare = 16
	// Fewer late writes than leastBacklog are stragglers, and no sign of an outage.
	leastBacklog = 16
)

// Write is what a Queue knows of one.
type Write struct {
	ID       wire.CallID
	Deadline shard.Instant
	// Late says that its caller has waited so long that nobody can take the answer for prompt.
	Late bool
	// Repeat says that an earlier attempt may have committed, so a refusal would only make it come again.
	Repeat bool
	// Modest says that its caller writes far less than another, whose writes should be shed first.
	Modest bool
	// OfShard counts the sender's open writes to the same shard.
	OfShard int
	// ChangedAt is when the sender heard of the last change of the shard's sync set, or zero.
	ChangedAt shard.Instant
}

// Sender is a Queue's owner. A write may have ended while it waited, and is then neither sent nor refused.
type Sender interface {
	// Waits reports that a write still wants to leave on this link.
	Waits(wire.CallID) bool
	// Send lets it out.
	Send(wire.CallID, Ticket)
	// Refuse ends it for overload. Its primary has not seen this attempt.
	Refuse(wire.CallID, Reason)
}

// Reason says why a Queue refuses a write.
type Reason int

// The reasons.
const (
	Flood  Reason = iota // More writes keep coming than the primary takes.
	NoTime               // It could no longer be answered by its deadline.
)

// Queue holds the writes that wait for a link's credits.
type Queue struct {
	Window

	quiet, busy []waiter // The writes that are not late, by their shard's kind, in order of arrival. Quiet ones go first, and Modest ones count as such.
	late        byDeadline
	passed      int // Writes that have left since the last late one.

	usualOfShard float64
	level        int // The writes that were open when the queue last grew.
	floodUntil   shard.Instant
	backlogUntil shard.Instant // Until when the primary may be working off an outage.
	changedAt    shard.Instant // The latest of any Write.
}

type waiter struct {
	id              wire.CallID
	since, deadline shard.Instant
	repeat          bool
	late            bool // Set as it leaves.
}

// Len returns how many writes wait, counting some that have ended.
func (q *Queue) Len() int { return q.prompt() + len(q.late) }

func (q *Queue) prompt() int { return len(q.quiet) + len(q.busy) }

// Add returns a Ticket if a write may leave at once. Otherwise the write waits for Serve.
func (q *Queue) Add(w Write, now shard.Instant) Ticket {
	q.usualOfShard += (float64(w.OfShard) - q.usualOfShard) / shardSamples
	q.changedAt = max(q.changedAt, w.ChangedAt)
	kind := ofBusyShard
	if w.Late {
		kind = late
	} else if w.Modest || float64(w.OfShard*quietShare) < q.usualOfShard {
		kind = ofQuietShard
	}
	if q.Len() == 0 && q.hasRoom(kind, now) {
		q.level = 0
		return q.spend(w.Late, now)
	}
	switch own := (waiter{id: w.ID, since: now, deadline: w.Deadline, repeat: w.Repeat}); kind {
	case late:
		q.addLate(own, now)
		q.level++ // A backlog that comes in slowly is no growing load.
	case ofQuietShard:
		q.quiet = append(q.quiet, own)
	case ofBusyShard:
		q.busy = append(q.busy, own)
	}
	if open := q.Len() + q.inFlight(); open > q.level+q.level/growthShare {
		q.level = open
		q.noteGrowth(now)
	}
	return Ticket{}
}

// addLate also decides whether there has been an outage. A flood has late writes too, and a sender that is new
// or starved may have had no confirmation lately. So the sync set must have changed, or the primary have long confirmed nothing.
func (q *Queue) addLate(w waiter, now shard.Instant) {
	heap.Push(&q.late, w)
	stopped := q.changed(now) || q.Refusing(now) || q.overdue(now) > outageAfter
	if stopped && len(q.late) >= leastBacklog && !q.Delivers(now) && !q.shedding(now) {
		q.backlogUntil = max(q.backlogUntil, min(w.deadline, now.Add(longestBacklog)))
	}
}

// changed reports that the sync set has changed so lately that a backlog may be left.
func (q *Queue) changed(now shard.Instant) bool {
	return q.changedAt != 0 && now.Sub(q.changedAt) < longestBacklog
}

// shedding reports a flood that no outage explains. Whatever cannot be in time is then refused.
func (q *Queue) shedding(now shard.Instant) bool { return q.flooded(now) && now >= q.backlogUntil }

// sheds reports that a late write would only take the place of one that can be in time. One of an outage's backlog keeps its turn.
func (q *Queue) sheds(w waiter, now shard.Instant) bool {
	return !w.repeat && w.since >= q.backlogUntil && q.shedding(now)
}

// noteGrowth begins a flood if the primary has worked as fast as it can for as long as the oldest write has waited.
func (q *Queue) noteGrowth(now shard.Instant) {
	if q.stands() && q.hasPromptBefore(q.confirmedAt.Add(-floodAfter)) {
		q.floodUntil = now.Add(floodLife)
	}
}

// hasPromptBefore reports that a write which is not late has waited since before this moment.
func (q *Queue) hasPromptBefore(moment shard.Instant) bool {
	old := func(line []waiter) bool { return len(line) > 0 && line[0].since < moment }
	return old(q.busy) || old(q.quiet)
}

func (q *Queue) flooded(now shard.Instant) bool {
	if !q.slow(now) {
		q.floodUntil = 0
	}
	return now < q.floodUntil
}

// Serve sends the writes that have credit, and refuses those that cannot be in time.
// It must follow each batch of calls to Add, and of answers.
func (q *Queue) Serve(s Sender, now shard.Instant) {
	makeLate := func(w waiter) { q.addLate(w, now) }
	if (q.stalled(now) || q.Refusing(now)) && !q.shedding(now) {
		q.takeOld(now, makeLate)
	}
	for len(q.late) > 0 && q.lacksTime(q.late[0], now) {
		s.Refuse(heap.Pop(&q.late).(waiter).id, NoTime)
		q.level--
	}
	for next, ok := q.next(now); ok; next, ok = q.next(now) {
		switch {
		case !s.Waits(next.id):
		case next.since < now && q.lacksTime(next, now):
			s.Refuse(next.id, NoTime)
		case next.late && q.sheds(next, now):
			s.Refuse(next.id, Flood)
		default:
			q.passed++
			if next.late {
				q.passed = 0
			}
			s.Send(next.id, q.spend(next.late, now))
		}
	}
	switch { // This comes last, since the sender's own delay may be all that a write has waited for.
	case !q.flooded(now):
	case now < q.backlogUntil: // The primary may only be working off an outage, and then has room again in time for these.
		q.takeOld(now, makeLate)
	default:
		q.takeOld(now, func(w waiter) {
			q.floodUntil, q.level = now.Add(floodLife), 0
			s.Refuse(w.id, Flood)
		})
	}
}

// takeOld takes out the writes that are not late, and have waited for floodWait.
func (q *Queue) takeOld(now shard.Instant, take func(waiter)) {
	for _, line := range []*[]waiter{&q.quiet, &q.busy} {
		for len(*line) > 0 && now.Sub((*line)[0].since) > floodWait {
			take((*line)[0])
			*line = (*line)[1:]
		}
	}
}

// lacksTime reports that the primary's queue is to blame if a write's answer would come too late. In an outage it is not.
func (q *Queue) lacksTime(w waiter, now shard.Instant) bool {
	return w.deadline.Sub(now) < q.latency() && q.wasSlow(now) && q.Delivers(now)
}

// lateMayLeave reports that a late write has credit that no other wants, or that it is owed one of theirs.
func (q *Queue) lateMayLeave(now shard.Instant) bool {
	if q.passed >= lateOneIn-1 {
		return q.hasRoom(ofBusyShard, now)
	}
	kind := late
	if q.ofServer && now < q.backlogUntil {
		kind = ofOutage
	}
	return q.prompt() == 0 && (q.hasRoom(kind, now) || q.followsShortOutage() && !q.Refusing(now))
}

// followsShortOutage reports that a server's link has had fewer late writes than new ones, and no confirmation yet.
// The new writes fill its first window, so the few oldest would wait for a round trip or two more.
func (q *Queue) followsShortOutage() bool {
	return q.ofServer && q.confirmedAt == 0 && q.lateSent+uint64(len(q.late)) <= q.sent-q.lateSent
}

// next takes the write whose turn it is, if there is credit for it.
func (q *Queue) next(now shard.Instant) (_ waiter, ok bool) {
	if len(q.late) > 0 && q.lateMayLeave(now) {
		next := heap.Pop(&q.late).(waiter)
		next.late = true
		return next, true
	}
	line, kind := &q.busy, ofBusyShard
	if len(q.quiet) > 0 {
		line, kind = &q.quiet, ofQuietShard
	}
	if len(*line) == 0 || !q.hasRoom(kind, now) {
		return waiter{}, false
	}
	waiting := *line
	if last := len(waiting) - 1; q.flooded(now) {
		*line = waiting[:last]
		return waiting[last], true
	}
	*line = waiting[1:]
	return waiting[0], true
}

// byDeadline is a heap.
type byDeadline []waiter

func (h *byDeadline) Len() int           { return len(*h) }
func (h *byDeadline) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }
func (h *byDeadline) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *byDeadline) Push(w any)         { *h = append(*h, w.(waiter)) }

func (h *byDeadline) Pop() any {
	last := (*h)[len(*h)-1]
	if *h = (*h)[:len(*h)-1]; len(*h) == 0 {
		*h = nil // An outage's backlog may have been large.
	}
	return last
}
