package workload

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// This file has the producers and consumers of two queues, which are lists. Consumers pop from the first, so a call
// without a reply may hide a value. From the second they move each value to a further list, which so shows every pop in order.

const (
	producers, consumers = 2, 3
	pushPause            = 20 * time.Millisecond
	// A consumer rests now and then, so that its queue grows past what a head holds.
	consumerRest = 300 * time.Millisecond
	valuePadding = 100
)

// queue collects the calls on one.
type queue struct {
	key, done string // The second is empty unless consumers move values there.

	mu sync.Mutex
	history.Queue
}

func (r *Recorder) layQueues() {
	shards := r.Covered()
	first, last := r.looseKey(shards[0]), r.looseKey(shards[len(shards)-1])
	r.queues = []*queue{{key: first}, {key: last, done: last + "-done"}, {key: first + "-stream", Queue: history.Queue{Stream: true}}}
}

func (r *Recorder) launchQueues(ctx context.Context, launch func(func(actor))) {
	for _, q := range r.queues {
		for i := range producers + consumers {
			launch(func(a actor) {
				a.throughGateways = len(a.options.Gateways) > 0 && i%2 == 0
				d := &respDriver{Recorder: a.Recorder, pick: a.anyServer}
				defer d.disconnect()
				if i < producers {
					a.keepPushing(ctx, d, q)
				} else {
					a.keepPopping(ctx, d, q, fmt.Sprint("c", i))
				}
			})
		}
	}
}

func (a actor) keepPushing(ctx context.Context, d *respDriver, q *queue) {
	for Sleep(a.running, time.Duration(a.ExpFloat64()*float64(pushPause))) {
		call := history.QueueCall{Push: true, Value: a.newValue()}
		if value := fmt.Sprintf("%0*d", valuePadding, call.Value); q.Stream {
			a.callQueue(ctx, d, q, call, "XADD", q.key, "*", "value", value)
		} else {
			a.callQueue(ctx, d, q, call, "RPUSH", q.key, value)
		}
	}
}

func (a actor) keepPopping(ctx context.Context, d *respDriver, q *queue, name string) {
	for a.running.Err() == nil {
		timeout := [...]string{"0.01", "0.2", "1"}[a.IntN(3)]
		switch {
		case a.percent(3):
			Sleep(a.running, consumerRest)
		case q.Stream:
			a.readGroup(ctx, d, q, name)
		case q.done != "":
			a.callQueue(ctx, d, q, history.QueueCall{}, "BLMOVE", q.key, q.done, "LEFT", "RIGHT", timeout)
		case a.percent(20):
			a.callQueue(ctx, d, q, history.QueueCall{}, "LPOP", q.key)
		default:
			a.callQueue(ctx, d, q, history.QueueCall{}, "BLPOP", q.key, timeout)
		}
	}
}

// callQueue makes one attempt. A refused one has had no effect, and so needs no record unless it is a push.
func (a actor) callQueue(ctx context.Context, d *respDriver, q *queue, call history.QueueCall, command ...string) reply {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	call.Start = a.Now()
	r, err := d.do(ctx, command...)
	call.End, call.Result = a.Now(), resultOf(&history.Op{Kind: history.Put}, err)
	_, entry := onlyEntry(r)
	switch {
	case lacksFeature(r) || lacksGroup(r):
		call.Result = history.Refused
	case call.Push || err != nil || r.kind == 0:
	case call.Ack:
		if r.number != 1 {
			call.Result = history.Malformed
		}
	case r.is("$$"):
		call.Value = queuedValue(r.list[1].text)
	case q.Stream:
		call.Value = queuedValue(entry.text)
	default:
		call.Value = queuedValue(r.text)
	}
	if call.Push || call.Result != history.Refused {
		q.mu.Lock()
		q.Calls = append(q.Calls, call)
		q.mu.Unlock()
	}
	if err != nil || a.percent(1) {
		d.disconnect()
		Sleep(a.running, 5*retryPause)
	}
	return r
}

func queuedValue(text []byte) history.Value {
	n, err := strconv.ParseUint(strings.TrimLeft(string(text), "0"), 10, 63)
	if err != nil || len(text) != valuePadding {
		return history.Garbled
	}
	return history.Value(n)
}

// readQueue records a queue with what is left of it.
func (s sweep) readQueue(ctx context.Context, q *queue) {
	q.Key, q.Moves = q.key, q.done != "" || q.Stream
	q.Swept = s.persist(ctx, func() bool {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		before, err := s.session.Type(ctx, q.key, cascade.MaxAge(0))
		if err != nil {
			return false
		}
		var leftErr, doneErr error
		if q.Stream {
			leftErr = s.readStream(ctx, q)
		} else if q.Left, leftErr = s.readList(ctx, q.key); q.Moves {
			q.Done, doneErr = s.readList(ctx, q.done)
		}
		after, err := s.session.Type(ctx, q.key, cascade.MaxAge(0)) // A call without a reply may have landed meanwhile.
		return errors.Join(leftErr, doneErr, err) == nil && after.Version == before.Version
	})
	s.NoteQueue(q.Queue)
}

func (s sweep) readList(ctx context.Context, key string) (values []history.Value, _ error) {
	for m, err := range s.session.Members(ctx, key) {
		if err != nil {
			return nil, err
		}
		values = append(values, queuedValue(m.Value))
	}
	return values, nil
}
