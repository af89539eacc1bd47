package workload

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/protocol/command"
)

// A third queue is a stream with one group. It keeps every entry, so it shows each delivery as a second list does.
// Its consumers acknowledge most of what they get, and the rest must be pending at the end.

const streamGroup = "g"

// readGroup takes one entry, or else creates the group.
func (a actor) readGroup(ctx context.Context, d *respDriver, q *queue, consumer string) {
	timeout := [...]string{"10", "200", "1000"}[a.IntN(3)]
	r := a.callQueue(ctx, d, q, history.QueueCall{}, "XREADGROUP", "GROUP", streamGroup, consumer, "COUNT", "1", "BLOCK", timeout, "STREAMS", q.key, ">")
	if lacksGroup(r) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if _, err := d.do(ctx, "XGROUP", "CREATE", q.key, streamGroup, "0", "MKSTREAM"); err != nil {
			d.disconnect()
		}
	} else if id, value := onlyEntry(r); id != "" && a.percent(80) {
		a.callQueue(ctx, d, q, history.QueueCall{Ack: true, Value: queuedValue(value.text)}, "XACK", q.key, streamGroup, id)
	}
}

func lacksGroup(r reply) bool { return r.kind == '-' && strings.HasPrefix(string(r.text), "NOGROUP") }

// onlyEntry takes a reply of XREADGROUP. The id is empty unless that has one entry with one field.
func onlyEntry(r reply) (id string, value reply) {
	if !r.is("*") || !r.list[0].is("$*") || !r.list[0].list[1].is("*") {
		return "", reply{}
	}
	if entry := r.list[0].list[1].list[0]; entry.is("$*") && entry.list[1].is("$$") {
		return string(entry.list[0].text), entry.list[1].list[1]
	}
	return "", reply{}
}

// readStream takes the entries that the group has been given as done.
func (s sweep) readStream(ctx context.Context, q *queue) error {
	var ids, pending []string
	var all []history.Value
	delivered := 0
	for m, err := range s.session.Members(ctx, q.key) {
		if err != nil {
			return err
		}
		switch name := strings.Fields(m.Name); name[0] {
		case "entry":
			fields := command.Texts(m.Value)
			ids, all = append(ids, name[1]), append(all, queuedValue(fields[len(fields)-1]))
		case "group":
			delivered = slices.Index(ids, strings.Fields(string(m.Value))[0]) + 1
		case "pending":
			pending = append(pending, name[2])
		}
	}
	q.Done, q.Left, q.Pending = all[:delivered], all[delivered:], nil
	for i, id := range ids { // Both are in order.
		if len(pending) > 0 && pending[0] == id {
			q.Pending, pending = append(q.Pending, all[i]), pending[1:]
		}
	}
	if len(pending) > 0 {
		return errors.New("an entry is pending, and is not in the stream")
	}
	return nil
}
