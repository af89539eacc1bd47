package main

import (
	"context"
	"errors"
	"math"
	"strconv"

	"github.com/cascade-kv/cascade"
)

var (
	errNoMessage = errors.New("no such message")
	errKeyReused = errors.New("this Idempotency-Key was used for another message")
)

// messageID rises with each message to a user, and may skip numbers.
type messageID uint64

func (id messageID) String() string { return strconv.FormatUint(uint64(id), 10) }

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

// send stores a message and marks it unread, once for each idempotency key.
// cascade.RequestID would do that for two minutes. A stored key does it for good.
func (in inbox) send(ctx context.Context, idempotencyKey, text string) (message, error) {
	last, _, err := in.db.Increment(ctx, in.key("last"), 1)
	if err != nil {
		return message{}, err
	}
	id, sent := messageID(last), in.key("sent:"+idempotencyKey)
	_, err = in.db.Batch(ctx,
		cascade.PutOp(sent, []byte(id.String()), cascade.IfVersion(0)),
		cascade.HSetOp(in.key("texts"), map[string][]byte{id.String(): []byte(text)}),
		cascade.ZAddOp(in.key("index"), []cascade.Scored{{Member: id.String(), Score: float64(id)}}),
		cascade.SAddOp(in.key("new"), []string{id.String()}),
	)
	if !errors.Is(err, cascade.ErrConflict) {
		return message{ID: id, Text: text}, err
	}
	// After a conflict, the session's reads show the write that caused it.
	first, err := in.db.Get(ctx, sent)
	if err != nil {
		return message{}, err
	}
	found, err := in.load(ctx, []string{string(first.Value)})
	if err != nil {
		return message{}, err
	}
	if found[0].Text != text {
		return message{}, errKeyReused
	}
	return found[0], nil
}

// list returns the newest messages below an id, or with zero the newest of all.
func (in inbox) list(ctx context.Context, before messageID, limit int) ([]message, error) {
	highest := math.Inf(1)
	if before != 0 {
		highest = float64(before - 1)
	}
	page, err := in.db.ZRange(ctx, in.key("index"), cascade.ByScore(0, highest).Reverse().Limit(0, limit))
	if len(page.Value) == 0 {
		return []message{}, err
	}
	ids := make([]string, len(page.Value))
	for i, entry := range page.Value {
		ids[i] = entry.Member
	}
	return in.load(ctx, ids)
}

// markRead needs no lock: however many callers race, the id leaves the set once.
func (in inbox) markRead(ctx context.Context, id messageID) (message, error) {
	ids := []string{id.String()}
	if _, err := in.db.SRem(ctx, in.key("new"), ids); err != nil {
		return message{}, err
	}
	found, err := in.load(ctx, ids) // It follows a write, and so finds even the newest message.
	if err != nil {
		return message{}, err
	}
	return found[0], nil
}

func (in inbox) unread(ctx context.Context) (int, error) {
	count, err := in.db.SCard(ctx, in.key("new"))
	return count.Value, err
}

func (in inbox) load(ctx context.Context, ids []string) ([]message, error) {
	texts, err := in.db.HMGet(ctx, in.key("texts"), ids)
	if err != nil {
		return nil, err
	}
	unread, err := in.db.SMIsMember(ctx, in.key("new"), ids)
	if err != nil {
		return nil, err
	}
	messages := make([]message, len(ids))
	for i, text := range texts.Value {
		id, err := parseID(ids[i])
		if err != nil || text == nil {
			return nil, errNoMessage
		}
		messages[i] = message{ID: id, Text: string(text), Read: !unread.Value[i]}
	}
	return messages, nil
}
