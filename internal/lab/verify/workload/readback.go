package workload

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// ReadBack asks a node's own copy for the key that put wrote, through the Go client at
// the default age and with no session.
func (r *Recorder) ReadBack(ctx context.Context, node cascade.NodeID, put *history.Op, timeout time.Duration) *history.Op {
	op := &history.Op{
		Kind: history.Get, Flags: history.Local, Node: r.nodeNamed(node), Tag: put.Tag, MaxAge: history.DefaultAge,
		Items: []history.Item{{Slot: put.Items[0].Slot}},
	}
	d := &goDriver{r, r.Client().Session}
	r.attempt(ctx, op, timeout, func(ctx context.Context) error { return d.get(ctx, op) })
	return op
}
