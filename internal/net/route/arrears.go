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
	leastEarned = 0.25 // By a confirmed late write, however long it has queued.
	// Whatever the answers, freeArrears may leave at once, and arrearsRate a second. So a small load never waits.
	freeArrears = 128
	arrearsRate = 64
)

// arrears are the late writes that wait for a forwarder's link. The primary has not seen them.
type arrears struct {
	waiting []lateWrite // By deadline. It may name calls that have since ended.
	spent   float64     // Of freeArrears. It is negative while more have been earned.
	spentAt shard.Instant
	advance float64 // Room that was given before any was earned.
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

func (a *arrears) add(w lateWrite) {
	at, _ := slices.BinarySearchFunc(a.waiting, w, func(x, y lateWrite) int { return cmp.Compare(x.deadline, y.deadline) })
	a.waiting = slices.Insert(a.waiting, at, w)
}

// release appends to queue the writes that have room and that take accepts, those with the least time left first.
func (a *arrears) release(queue []wire.CallID, silent bool, take func(wire.CallID) bool, now shard.Instant) []wire.CallID {
	if !silent {
		a.spent = min(a.spent, max(0, a.spent-arrearsRate*now.Sub(a.spentAt).Seconds()))
		advance := max(a.advance, a.cameIn(firstArrears)-freeArrears)
		a.spent, a.advance = a.spent-(advance-a.advance), advance
	}
	a.spentAt = now
	for ; a.hasRoom() || len(a.waiting) > 0 && a.waiting[0].deadline.Sub(now) < lastChance; a.waiting = a.waiting[1:] {
		if id := a.waiting[0].id; take(id) {
			queue = append(queue, id)
			a.spent = min(a.spent+1, freeArrears)
		}
	}
	if len(a.waiting) == 0 {
		a.waiting, a.spent, a.advance = nil, max(0, a.spent), 0
	}
	return queue
}

// cameIn returns about how many of the waiting writes came in any time of this length.
func (a *arrears) cameIn(d time.Duration) float64 {
	if len(a.waiting) == 0 {
		return 0
	}
	span := a.waiting[len(a.waiting)-1].deadline.Sub(a.waiting[0].deadline)
	return float64(len(a.waiting)) * d.Seconds() / max(span, troubledAfter).Seconds()
}

// hasRoom reports that a write waits, and may leave.
func (a *arrears) hasRoom() bool { return len(a.waiting) > 0 && a.spent+1 <= freeArrears }

// confirmed takes how long a late write has queued since it left.
func (a *arrears) confirmed(delay time.Duration) {
	a.spent -= min(max(2-float64(delay)/float64(arrearsDelay), leastEarned), 2)
}
