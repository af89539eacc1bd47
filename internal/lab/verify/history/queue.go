package history

import "encoding/json"

// Queue is all that was done to a list which producers push to at one end, and consumers take from at the other.
type Queue struct {
	Key    string
	Moves  bool // Consumers move each value to the end of another list.
	Stream bool // It is a stream with one group, whose delivered entries stand for that list.
	Calls  []QueueCall

	Swept      bool    // The final sweep has read the lists.
	Left, Done []Value // The queue then, and that other list.
	Pending    []Value // Of a stream.
}

// QueueCall is one attempt to push or pop a value. A pop that found none has Absent.
type QueueCall struct {
	Start, End Time
	Push       bool `json:",omitempty"`
	Ack        bool `json:",omitempty"` // It acknowledges a value of a stream.
	Value      Value
	Result     Result
}

// queuePart is a record. A long queue takes several, and counts only with the last.
type queuePart struct {
	Queue
	Last bool
}

// NoteQueue records one, after its last call.
func (w *Writer) NoteQueue(q Queue) {
	for last := false; !last; {
		part := queuePart{Queue: q}
		part.Calls, part.Left, part.Done, part.Pending = cutPart(&q.Calls), cutPart(&q.Left), cutPart(&q.Done), cutPart(&q.Pending)
		last = len(q.Calls)+len(q.Left)+len(q.Done)+len(q.Pending) == 0
		part.Last = last
		w.writeJSON(queueRecord, part)
	}
}

func cutPart[T any](rest *[]T) (part []T) {
	const most = 10_000
	n := min(len(*rest), most)
	part, *rest = (*rest)[:n], (*rest)[n:]
	return part
}

func (h *decoder) addToQueue(body []byte) error {
	var part queuePart
	if err := json.Unmarshal(body, &part); err != nil {
		return err
	}
	q, before := part.Queue, h.queues[part.Key]
	q.Calls, q.Left, q.Done = append(before.Calls, q.Calls...), append(before.Left, q.Left...), append(before.Done, q.Done...)
	q.Pending = append(before.Pending, q.Pending...)
	if h.queues[q.Key] = q; part.Last {
		h.Queues = append(h.Queues, q)
	}
	return nil
}
