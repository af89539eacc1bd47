package sim

import (
	"container/heap"
	"time"
)

// moment is true time, from the start of a run. No node can read it.
type moment time.Duration

func (m moment) add(d time.Duration) moment { return m + moment(d) }
func (m moment) sub(o moment) time.Duration { return time.Duration(m - o) }
func (m moment) String() string             { return time.Duration(m).Round(time.Microsecond).String() }

// agenda is the event loop. Events due together run in the order of their
// scheduling, and no two run at the same moment.
type agenda struct {
	now       moment
	scheduled uint64
	queue     appointments
}

type appointment struct {
	at    moment
	order uint64
	run   func()
}

func (a *agenda) after(d time.Duration, run func()) { a.at(a.now.add(d), run) }

func (a *agenda) at(at moment, run func()) {
	a.scheduled++
	heap.Push(&a.queue, &appointment{at: at, order: a.scheduled, run: run})
}

// runNext runs the next event that is due by end, or else moves the time there.
func (a *agenda) runNext(end moment) bool {
	if len(a.queue) == 0 || a.queue[0].at > end {
		a.now = max(a.now, end)
		return false
	}
	next := heap.Pop(&a.queue).(*appointment)
	a.now = max(a.now.add(clockGrain), next.at)
	next.run()
	return true
}

type appointments []*appointment

func (q appointments) Len() int      { return len(q) }
func (q appointments) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *appointments) Push(x any)   { *q = append(*q, x.(*appointment)) }

func (q appointments) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *appointments) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
