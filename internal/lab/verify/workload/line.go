package workload

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// Line is a RESP connection to one node, over which a scenario makes single
// calls of its own. They are recorded and checked like all others.
type Line struct{ driver respDriver }

// Connect opens a Line, and returns once the node has answered on it.
func (r *Recorder) Connect(ctx context.Context, node cascade.NodeID) (*Line, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	l := &Line{respDriver{Recorder: r, pick: func() history.Node { return r.nodeNamed(node) }}}
	_, err := l.driver.do(ctx, "PING")
	return l, err
}

// Close hangs up.
func (l *Line) Close() { l.driver.disconnect() }

// Put makes one attempt to write a new key in the shard. The put names no lifetime, so that
// even a primary which hears no other host logs it (W3).
func (l *Line) Put(ctx context.Context, shard int, timeout time.Duration) *history.Op {
	op := l.driver.newLedgerPut(shard, history.Extended)
	for item := &op.Items[0]; expiresApart(item); {
		item.Value = l.driver.newValue()
	}
	l.driver.Recorder.write(ctx, &l.driver, op, manner{firstTimeout: timeout, abandon: true})
	return op
}

// ReadBack asks the node's own copy for the key that put wrote.
func (l *Line) ReadBack(ctx context.Context, put *history.Op, age, timeout time.Duration) *history.Op {
	return l.read(ctx, put, &history.Op{MaxAge: age}, timeout)
}

// Put writes a new key in the shard through the Go client, in one call.
func (r *Recorder) Put(ctx context.Context, shard int, timeout time.Duration) *history.Op {
	op := r.newLedgerPut(shard, history.GoClient)
	r.write(ctx, &goDriver{r, r.Client().Session}, op, manner{firstTimeout: timeout, abandon: true})
	return op
}

// Await asks the node's own copy for the key of an acknowledged put, at that
// put's position or later.
func (l *Line) Await(ctx context.Context, put *history.Op) *history.Op {
	return l.read(ctx, put, &history.Op{After: put.Position, MaxAge: history.DefaultAge}, attemptTimeout)
}

func (l *Line) read(ctx context.Context, put, op *history.Op, timeout time.Duration) *history.Op {
	op.Kind, op.Via, op.Flags, op.Tag = history.Get, history.Extended, history.Local, put.Tag
	op.Items = []history.Item{{Slot: put.Items[0].Slot}}
	l.driver.attempt(ctx, op, timeout, func(ctx context.Context) error { return l.driver.get(ctx, op) })
	return op
}
