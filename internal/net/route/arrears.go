package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// An outage leaves seconds of writes. Taken in order, they would make every new write late too, until a busy
// cluster had worked them off. So a forwarder lets new writes pass, and gives the late ones the room that is left.

const (
	// A confirmed late write makes room for two if it met no queue, for one if it queued for arrearsDelay,
	// and at least for leastEarned.
	arrearsDelay = 150 * time.Millisecond
	leastEarned  = 0.25
	// Whatever the answers, freeArrears may leave at once, and arrearsRate a second. So a small load never waits.
	freeArrears = 128
	arrearsRate = 64
	// A write with only lastChance left waits for no room. New writes had better be late than that it fails.
	lastChance = 4 * time.Second
)

// arrears are the late writes that wait for a forwarder's link. The primary has not seen them.
type arrears struct {
	waiting []lateWrite // By deadline. It may name calls that have since ended.
	spent   float64     // Of freeArrears. It is negative while more have been earned.
	spentAt shard.Instant
}

type lateWrite struct {
	id       wire.CallID
	deadline shard.Instant
}

// isLate reports that nobody can take a write's answer for prompt any more. One that has only
// waited to be retried after overload is not, or a flood would get past every gate that way.
func (c *call) isLate(now shard.Instant) bool {
	return c.late || c.overloads == 0 && now.Sub(c.began) > troubledAfter
}

// meterArrears moves a link's late writes from its queue to its arrears, and those that have room back.
// A write is as good as late if the primary has stopped confirming any.
func (r *Router) meterArrears(p *peer, now shard.Instant) {
	n, stalled := p.conn, p.stalled(now)
	n.queue = slices.DeleteFunc(n.queue, func(id wire.CallID) bool {
		c := r.calls.get(id)
		if c == nil || c.verb != wire.Change || c.gate == nil || c.leftAt >= c.sentAt || !stalled && !c.isLate(now) {
			return false
		}
		r.count(c, -1)
		c.late, c.setBack = true, true
		r.count(c, +1)
		if g := &r.gates[c.shard]; stalled && now.Sub(g.passedAt) > troubledAfter { // Each shard finds out for itself how it fares.
			g.passedAt, c.leftAt = now, now
			return false
		}
		n.arrears.add(lateWrite{id, c.deadline})
		return true
	})
	n.queue = n.arrears.release(n.queue, func(id wire.CallID) bool {
		c := r.calls.get(id)
		if c == nil || c.open(p) == nil || c.leftAt >= c.sentAt {
			return false
		}
		c.leftAt = now
		return true
	}, now)
}

func (a *arrears) add(w lateWrite) {
	at, _ := slices.BinarySearchFunc(a.waiting, w, func(x, y lateWrite) int { return cmp.Compare(x.deadline, y.deadline) })
	a.waiting = slices.Insert(a.waiting, at, w)
}

// release appends to queue the writes that have room and that take accepts, those with the least time left first.
func (a *arrears) release(queue []wire.CallID, take func(wire.CallID) bool, now shard.Instant) []wire.CallID {
	a.spent, a.spentAt = min(a.spent, max(0, a.spent-arrearsRate*now.Sub(a.spentAt).Seconds())), now
	for ; a.hasRoom() || len(a.waiting) > 0 && a.waiting[0].deadline.Sub(now) < lastChance; a.waiting = a.waiting[1:] {
		if id := a.waiting[0].id; take(id) {
			queue = append(queue, id)
			a.spent = min(a.spent+1, freeArrears)
		}
	}
	if len(a.waiting) == 0 {
		a.waiting, a.spent = nil, max(0, a.spent)
	}
	return queue
}

// hasRoom reports that a write waits, and may leave.
func (a *arrears) hasRoom() bool { return len(a.waiting) > 0 && a.spent+1 <= freeArrears }

// confirmed takes how long a late write has queued since it left.
func (a *arrears) confirmed(delay time.Duration) {
	a.spent -= min(max(2-float64(delay)/float64(arrearsDelay), leastEarned), 2)
}
