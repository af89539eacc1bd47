package cascade_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// lateContext has a deadline, and a timer that has not fired yet.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestSubscribe(t *testing.T) { bothWays(t, testSubscribe) }

func testSubscribe(t *testing.T, gateways int) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, GatewaysPerRegion: gateways})
	ctx, c, channel := t.Context(), connect(t, entrance(cluster)), string(shard.KeyIn(1, 2))
	sub := must(c.Subscribe(ctx, channel))
	written := must(c.Publish(ctx, channel, []byte("hello")))
	if m := must(sub.Receive(ctx)); string(m.Payload) != "hello" || m.Position != written.Position {
		t.Errorf("got %+v, want the message at %d", m, written.Position)
	}
	sub.Close()
	wantError(t, failure(sub.Receive(ctx)), cascade.ErrClosed)

	for _, n := range cluster.Nodes {
		n.Kill()
	}
	_, err := c.Subscribe(lateContext{ctx, time.Now().Add(100 * time.Millisecond)}, channel)
	wantError(t, err, context.DeadlineExceeded)
	if failed, _ := errors.AsType[*cascade.Error](err); failed != nil && (failed.Shard != 1 || failed.Node == "") {
		t.Errorf("the error names shard %d and node %q", failed.Shard, failed.Node)
	}
}
