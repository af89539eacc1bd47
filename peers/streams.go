package main

import (
	"context"
	"slices"
	"strconv"
)

// This file gives the users of collections.go a stream of the same messages.

func (u *user) events() string { return u.inbox + ":stream" }

func (u *user) record() [][]string {
	return [][]string{{"xadd", u.events(), "maxlen", "~", strconv.Itoa(u.capacity), "*", "m", messageName(0)}}
}

func (u *user) expectEvents() expectation {
	e := expectation{command: []string{"XREVRANGE", u.events(), "+", "-", "COUNT", strconv.Itoa(fanKeys)}}
	for i, name := range u.newest() {
		e.reply = append(e.reply, strconv.Itoa(u.capacity-i)+"-0", "m", name)
	}
	return e
}

func (r *collectionRig) fillStream(ctx context.Context, u *user) error {
	var adds [][]string
	for n := 1; n <= u.capacity; n++ {
		adds = append(adds, []string{"xadd", u.events(), strconv.Itoa(n), "m", messageName(int64(n))})
	}
	for some := range slices.Chunk(adds, messagesPerFill) {
		if err := r.write(ctx, some); err != nil {
			return err
		}
	}
	return nil
}
