package workload

import (
	"context"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// plainMix is a stock Redis client, which sees no position. It writes only to
// its own tag, where the order of its calls is all that the checker needs.
func (c *client) plainMix(d, spare *respDriver, own history.Tag) []choice {
	c.via, c.driver = history.Plain, d
	getOwn := func(ctx context.Context, slot history.Slot) {
		op := c.newOp(history.Get, own, history.Item{Slot: slot})
		op.Flags = history.Private
		c.read(ctx, op)
	}
	set := func(ctx context.Context) {
		op := c.newOp(history.Put, own, c.stored(c.valueSlot()))
		op.Flags = history.Private
		c.write(ctx, d, op, manner{firstTimeout: attemptTimeout, abandon: true})
		switch {
		case c.percent(10):
			d.disconnect()
		case c.percent(20) || !d.readOnly:
			hop(ctx, d, spare)
		}
		getOwn(ctx, op.Items[0].Slot)
	}
	getShared := func(ctx context.Context) {
		c.read(ctx, c.newOp(history.Get, c.sharedTag(), history.Item{Slot: c.valueSlot()}))
	}
	multiGet := func(ctx context.Context) {
		op := c.newOp(history.MultiGet, c.sharedTag(), c.someSlots(2+c.IntN(4))...)
		c.attempt(ctx, op, attemptTimeout, func(ctx context.Context) error { return d.multiGet(ctx, op) })
	}
	return []choice{
		{25, set}, {15, func(ctx context.Context) { getOwn(ctx, c.valueSlot()) }}, {45, getShared}, {11, multiGet},
		{3, func(ctx context.Context) { hop(ctx, d, spare) }}, {1, func(context.Context) { d.disconnect() }},
	}
}

// hop moves a session by token to a connection that has been open for a while,
// so that the token protects it and the age of a new connection does not. If
// that fails, the session goes on over a new connection.
//
// Without READONLY it needs no token. The two connections are then a pool over several nodes.
// Nor does a pool that is aimed at one gateway.
func hop(ctx context.Context, d, spare *respDriver) {
	if d.pooled || !spare.readOnly && (spare.conn == nil || spare.plainAge == 0) {
		*d, *spare = *spare, *d
		return
	}
	if d.conn == nil {
		return // A token from another node would not hold this session.
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	token, err := d.do(ctx, "CS.TOKEN")
	if err == nil {
		_, err = spare.do(ctx, "CS.RESUME", string(token.text))
	}
	if *d, *spare = *spare, *d; err != nil {
		d.disconnect()
	}
}
