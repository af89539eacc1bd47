package check

import (
	"strings"
	"testing"

	h "github.com/cascade-kv/cascade/internal/lab/verify/history"
)

func TestPlantedFaultsOfQueuesAreCaught(t *testing.T) {
	push := func(at h.Time, v h.Value, result h.Result) h.QueueCall {
		return h.QueueCall{Start: at, End: at + 1, Push: true, Value: v, Result: result}
	}
	pop := func(at h.Time, v h.Value, result h.Result) h.QueueCall {
		return h.QueueCall{Start: at, End: at + 1, Value: v, Result: result}
	}
	for _, c := range []struct {
		want       string
		calls      []h.QueueCall // They follow confirmed pushes of 1 and 2.
		left, done []h.Value
	}{
		{"", []h.QueueCall{pop(30, 1, h.OK), push(40, 3, h.Unknown)}, []h.Value{2}, nil},
		{"", []h.QueueCall{pop(30, 0, h.Unknown), pop(40, 2, h.OK), pop(50, 0, h.OK), push(5, 3, h.Unknown)}, []h.Value{3}, nil},
		{"", []h.QueueCall{pop(30, 0, h.Unknown)}, []h.Value{2}, []h.Value{1}},
		{"is lost", []h.QueueCall{pop(30, 0, h.Unknown)}, nil, nil},
		{"is lost", []h.QueueCall{pop(30, 0, h.Unknown)}, nil, []h.Value{1}},
		{"in neither list", []h.QueueCall{pop(30, 1, h.OK), pop(40, 2, h.OK)}, nil, []h.Value{2}},
		{"popped twice", []h.QueueCall{pop(30, 1, h.OK), pop(40, 1, h.OK)}, []h.Value{2}, nil},
		{"still there", []h.QueueCall{pop(30, 1, h.OK)}, []h.Value{1, 2}, nil},
		{"there twice", nil, []h.Value{1, 2}, []h.Value{1}},
		{"was not pushed", []h.QueueCall{push(30, 3, h.Refused)}, []h.Value{1, 2, 3}, nil},
		{"had not been pushed", []h.QueueCall{pop(0, 1, h.OK)}, []h.Value{1, 2}, nil},
		{"popped before", []h.QueueCall{pop(30, 2, h.OK), pop(40, 1, h.OK)}, nil, nil},
		{"popped before", []h.QueueCall{pop(30, 2, h.OK)}, []h.Value{1}, nil},
		{"lies before", nil, nil, []h.Value{2, 1}},
		{"found nothing", []h.QueueCall{pop(15, 0, h.OK), pop(30, 1, h.OK)}, []h.Value{2}, nil},
	} {
		r := &run{Checker: New(DefaultLimits())}
		c.calls = append(c.calls, push(10, 1, h.OK), push(20, 2, h.OK))
		r.checkQueue(&h.Queue{Calls: c.calls, Moves: c.done != nil, Swept: true, Left: c.left, Done: c.done})
		found := r.findings[Queues]
		if found.Held() != (c.want == "") || !found.Held() && !strings.Contains(found.Examples[0].Text, c.want) {
			t.Errorf("wanted %q, and found %+v", c.want, found)
		}
	}
}

func TestAStreamsPendingValuesMustBeThoseThatWereNotAcknowledged(t *testing.T) {
	calls := []h.QueueCall{{Ack: true, Value: 1}, {Ack: true, Value: 2, Result: h.Unknown}}
	for value := range h.Value(4) {
		calls = append(calls, h.QueueCall{Push: true, Value: value + 1})
	}
	for i, pending := range [][]h.Value{{3}, {2, 3}, {}, {1, 3}, {3, 4}} {
		r := &run{Checker: New(DefaultLimits())}
		r.checkQueue(&h.Queue{Calls: calls, Moves: true, Stream: true, Swept: true, Done: []h.Value{1, 2, 3}, Left: []h.Value{4}, Pending: pending})
		if found := r.findings[Queues]; found.Held() != (i < 2) {
			t.Errorf("with %v pending it found %+v", pending, found)
		}
	}
}
