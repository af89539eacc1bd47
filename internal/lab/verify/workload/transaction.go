package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	transactors      = 3
	transactionPause = 15 * time.Millisecond
)

// keepTransacting runs MULTI on the counter of one ledger at a time, against the other
// transactors. EXEC names no position, so each also writes a new key, whose version
// tells the sweep whether and where the transaction took effect.
func (a actor) keepTransacting(ctx context.Context) {
	d := &respDriver{Recorder: a.Recorder, pick: a.anyServer}
	defer d.disconnect()
	shards := a.Covered()
	for Sleep(a.running, time.Duration(a.ExpFloat64()*float64(transactionPause))) {
		op, watch := a.newLedgerPut(shards[int(a.Now()/phase)%len(shards)], history.Plain), a.percent(60)
		op.Kind, op.Items = history.Batch, append(op.Items, history.Item{Slot: history.CounterSlot, Action: history.Added})
		a.attempt(ctx, op, attemptTimeout, func(ctx context.Context) error { return d.transact(ctx, op, watch) })
		if op.Result == history.Refused || a.percent(3) {
			d.disconnect()
		}
	}
}

// transact reads the counter after a WATCH, or else inside the MULTI. Either way the
// counter must still hold that value when the op takes effect, so it becomes its condition.
func (d *respDriver) transact(ctx context.Context, op *history.Op, watch bool) error {
	counter := d.Key(op.Tag, history.CounterSlot)
	body, shape := [][]string{{"GET", counter}, d.withValue("SET", op), {"INCR", counter}}, "$+:"
	if watch {
		replies, err := d.all(ctx, []string{"WATCH", counter}, body[0])
		if errors.Is(err, errMalformed) {
			return err
		}
		if err != nil {
			return fmt.Errorf("%w: no write was sent: %s", cascade.ErrUnavailable, err.Error())
		}
		d.expectCounter(op, replies[1])
		body, shape = body[1:], shape[1:]
	}
	replies, err := d.all(ctx, slices.Concat([][]string{{"MULTI"}}, body, [][]string{{"EXEC"}})...)
	if op.Node = d.node; err != nil {
		return err
	}
	switch exec := replies[len(replies)-1]; {
	case exec.kind == 0:
		return cascade.ErrConflict
	case !exec.is(shape):
		return malformed("EXEC did not get a reply shaped %q", shape)
	default:
		if op.Items[len(op.Items)-1].Value = history.Value(exec.list[len(body)-1].number); !watch {
			d.expectCounter(op, exec.list[0])
		}
		return nil
	}
}

// expectCounter makes what was read of the counter an op's condition.
func (d *respDriver) expectCounter(op *history.Op, r reply) {
	item := saw(d.Key(op.Tag, history.CounterSlot), history.CounterSlot, r.text, r.kind != 0, 0)
	item.Action = history.Expected
	op.Items = slices.Insert(op.Items, 0, item)
}

// all sends the commands at once, and fails if any of them does.
func (d *respDriver) all(ctx context.Context, commands ...[]string) (replies []reply, err error) {
	err = d.pipeline(ctx, commands, func(r reply) { replies = append(replies, r) })
	for i := 0; i < len(replies) && err == nil; i++ {
		err = replies[i].err()
	}
	return replies, err
}
