package check

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// never is after every time.
const never = history.Time(math.MaxInt64)

// queued is what a history shows of one value of a queue.
type queued struct {
	push   history.QueueCall
	popped bool // A consumer got it.
	// It left the queue between these times. Both are never if it has stayed, and they are unknown if nobody has seen it.
	leftFrom, leftBy history.Time
	rank             int // From 1, among the values that were moved and then those that stayed. Zero for any other.
}

func (q *queued) seen() bool { return q.popped || q.rank > 0 }

// checkQueue requires that each value was taken once, in the order of the pushes.
func (r *run) checkQueue(q *history.Queue) {
	r.count(Queues, len(q.Calls))
	fail := func(format string, args ...any) { r.fail(Queues, nil, "%s: "+format, append([]any{q.Key}, args...)...) }
	if q.Stream && q.Swept {
		checkPending(q, fail)
	}
	q = new(*q)
	q.Calls = slices.DeleteFunc(slices.Clone(q.Calls), func(c history.QueueCall) bool { return c.Ack && c.Result != history.Malformed })
	values, hidden := traceQueue(q, fail)
	for _, value := range slices.Sorted(maps.Keys(values)) {
		switch v := values[value]; {
		case !q.Swept:
		case q.Moves && v.popped && v.rank == 0:
			fail("%v was moved, and is in neither list", value)
		case v.push.Result != history.OK || v.seen():
		case hidden > 0 && !q.Moves:
			hidden--
		default:
			fail("%v was pushed at %.3fs, and is lost", value, v.push.End.Seconds())
		}
	}
	if !q.Swept {
		r.late(Enough, nil, "the queue %s could not be read back", q.Key)
	}
	checkQueueOrder(q, slices.DeleteFunc(slices.Collect(maps.Values(values)), func(v *queued) bool { return !v.seen() }), fail)
}

// checkPending requires that exactly those of a stream's values are pending which were delivered, and not acknowledged.
func checkPending(q *history.Queue, fail func(string, ...any)) {
	acks, pending := map[history.Value]history.Result{}, map[history.Value]bool{}
	for _, c := range q.Calls {
		if c.Ack {
			acks[c.Value] = c.Result
		}
	}
	for _, value := range q.Pending {
		pending[value] = true
	}
	for i, value := range slices.Concat(q.Done, q.Left) {
		result, acked := acks[value]
		if owed := i < len(q.Done) && !acked; pending[value] != owed && result != history.Unknown {
			fail("%v is pending: %v, and should be: %v", value, pending[value], owed)
		}
	}
}

// traceQueue returns the values that may have been pushed, and how many pops have had no reply.
func traceQueue(q *history.Queue, fail func(string, ...any)) (values map[history.Value]*queued, hidden int) {
	values = map[history.Value]*queued{}
	for _, c := range q.Calls {
		switch {
		case c.Result == history.Malformed || c.Result == history.Conflict:
			fail("the call at %.3fs got a reply that breaks the interface", c.Start.Seconds())
		case c.Push && c.Result != history.Refused:
			values[c.Value] = &queued{push: c, leftBy: never}
		case !c.Push && c.Result == history.Unknown:
			hidden++
		}
	}
	for _, c := range q.Calls {
		switch v := values[c.Value]; {
		case c.Push || c.Result != history.OK || c.Value == history.Absent:
		case v == nil || c.End < v.push.Start:
			fail("%v was popped at %.3fs, and had not been pushed", c.Value, c.End.Seconds())
		case v.popped:
			fail("%v was popped twice", c.Value)
		default:
			v.popped, v.leftFrom, v.leftBy = true, c.Start, c.End
		}
	}
	for i, value := range slices.Concat(q.Done, q.Left) {
		switch v, stays := values[value], i >= len(q.Done); {
		case v == nil:
			fail("%v is in a list, and was not pushed", value)
		case v.rank > 0 || v.popped && stays:
			fail("%v is there twice, or was popped and is still there", value)
		default:
			if v.rank = i + 1; stays {
				v.leftFrom = never
			}
		}
	}
	return values, hidden
}

// checkQueueOrder judges each value, and each pop that found none, by the pushes that were confirmed before its call began.
func checkQueueOrder(q *history.Queue, seen []*queued, fail func(string, ...any)) {
	confirmed := slices.DeleteFunc(slices.Clone(seen), func(v *queued) bool { return v.push.Result != history.OK })
	slices.SortFunc(confirmed, func(a, b *queued) int { return cmp.Compare(a.push.End, b.push.End) })
	// Entry i has the value that left last, and the one of the highest rank, among the first i.
	last, highest := []*queued{{}}, []*queued{{}}
	for i, v := range confirmed {
		last = append(last, slices.MaxFunc([]*queued{last[i], v}, func(a, b *queued) int { return cmp.Compare(a.leftFrom, b.leftFrom) }))
		highest = append(highest, slices.MaxFunc([]*queued{highest[i], v}, func(a, b *queued) int { return cmp.Compare(a.rank, b.rank) }))
	}
	before := func(t history.Time) int {
		n, _ := slices.BinarySearchFunc(confirmed, t, func(v *queued, t history.Time) int { return cmp.Compare(v.push.End, t) })
		return n
	}
	for _, v := range seen {
		n := before(v.push.Start)
		if v.leftBy < last[n].leftFrom {
			fail("%v was popped before %v, which had been pushed first", v.push.Value, last[n].push.Value)
		} else if v.rank > 0 && v.rank < highest[n].rank {
			fail("%v lies before %v, which had been pushed first", v.push.Value, highest[n].push.Value)
		}
	}
	for _, c := range q.Calls {
		if v := last[before(c.Start)]; !c.Push && c.Result == history.OK && c.Value == history.Absent && c.End < v.leftFrom {
			fail("the pop at %.3fs found nothing, while %v was there", c.Start.Seconds(), v.push.Value)
		}
	}
}
