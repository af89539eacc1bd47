package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/cascade-kv/cascade"
)

var (
	errNoMessage = errors.New("no such message")
	errKeyReused = errors.New("this Idempotency-Key was used for another message")
)

// messageID rises with each message to a user, and may skip numbers.
type messageID uint64

type message struct {
	ID   messageID `json:"id"`
	Text string    `json:"text"`
	Read bool      `json:"read"`
}

// inbox is one user's messages, as one session sees them. All of its keys have
// the user as their tag, so one batch can change any of them.
type inbox struct {
	db   *cascade.Session
	user string
}

func (in inbox) key(name string) string { return "{" + in.user + "}:" + name }

// messageKey pads the id, so that keys sort as numbers do.
func (in inbox) messageKey(id messageID) string { return in.key(fmt.Sprintf("msg:%020d", id)) }

// send stores a message and counts it as unread, once for each idempotency key.
// cascade.RequestID would do that for two minutes. A stored key does it for good.
func (in inbox) send(ctx context.Context, idempotencyKey, text string) (message, error) {
	id, _, err := in.db.Increment(ctx, in.key("last"), 1)
	if err != nil {
		return message{}, err
	}
	m, sent := message{ID: messageID(id), Text: text}, in.key("sent:"+idempotencyKey)
	_, err = in.db.Batch(ctx,
		cascade.PutOp(sent, []byte(in.messageKey(m.ID)), cascade.IfVersion(0)),
		cascade.PutOp(in.messageKey(m.ID), m.encode()),
		cascade.IncrementOp(in.key("unread"), 1),
	)
	if !errors.Is(err, cascade.ErrConflict) {
		return m, err
	}
	// After a conflict, the session's reads show the write that caused it.
	first, err := in.db.Get(ctx, sent)
	if err != nil {
		return message{}, err
	}
	if m, _, err = in.get(ctx, string(first.Value)); err == nil && m.Text != text {
		return message{}, errKeyReused
	}
	return m, err
}

// list returns the newest messages below an id, or with zero the newest of all.
func (in inbox) list(ctx context.Context, before messageID, limit int) ([]message, error) {
	newest := cascade.Range{Prefix: in.key("msg:"), Reverse: true, Limit: limit}
	if before != 0 {
		newest.From = in.messageKey(before)
	}
	page, err := in.db.Scan(ctx, newest)
	if err != nil {
		return nil, err
	}
	messages := make([]message, len(page.Rows))
	for i, row := range page.Rows {
		if err := json.Unmarshal(row.Value, &messages[i]); err != nil {
			return nil, err
		}
	}
	return messages, nil
}

// markRead lowers the unread count once, however many callers race.
func (in inbox) markRead(ctx context.Context, id messageID) (message, error) {
	for key := in.messageKey(id); ; {
		// Age 0 finds a new message even for a caller who has no session token.
		m, version, err := in.get(ctx, key, cascade.MaxAge(0))
		if err != nil || m.Read {
			return m, err
		}
		m.Read = true
		_, err = in.db.Batch(ctx,
			cascade.PutOp(key, m.encode(), cascade.IfVersion(version)),
			cascade.IncrementOp(in.key("unread"), -1),
		)
		if !errors.Is(err, cascade.ErrConflict) {
			return m, err
		}
	}
}

func (in inbox) unread(ctx context.Context) (int, error) {
	item, err := in.db.Get(ctx, in.key("unread"))
	if err != nil || !item.Exists() {
		return 0, err
	}
	return strconv.Atoi(string(item.Value))
}

func (in inbox) get(ctx context.Context, key string, opts ...cascade.ReadOption) (m message, version cascade.Position, err error) {
	item, err := in.db.Get(ctx, key, opts...)
	if err != nil {
		return m, 0, err
	}
	if !item.Exists() {
		return m, 0, errNoMessage
	}
	err = json.Unmarshal(item.Value, &m)
	return m, item.Version, err
}

func (m message) encode() []byte {
	data, _ := json.Marshal(m) // Its fields always encode.
	return data
}
