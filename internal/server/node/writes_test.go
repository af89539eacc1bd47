package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// One frame deletes a thousand cold rows and then writes one of them. Read one after
// the other inside a step, they would keep the primary silent for seconds.
func TestAColdWriteKeepsItsOrderAndItsPrimary(t *testing.T) {
	t.Parallel()
	c := startLarge(t, 1, 0)
	c.load(30_000, 1, putFiller)
	c.chill(5 * time.Millisecond)
	before, err := c.Locate(t.Context(), 0)
	noError(t, err)
	deletes := make([]shard.Op, shard.MaxBatchKeys)
	for i := range deletes {
		deletes[i] = shard.Op{Kind: shard.OpDelete, Key: []byte(rowKey(0, i))}
	}
	first := wire.Request{Call: 1, Verb: wire.Change, Write: shard.Write{Ops: deletes}}
	second := wire.Request{Call: 2, Verb: wire.Change, Write: shard.Write{Ops: []shard.Op{{Kind: shard.OpPut, Key: deletes[0].Key}}}}
	for _, n := range c.Cluster.Nodes {
		if n.ID != before.Primary {
			continue
		}
		if got := dialRaw(t, n.Addr).ask(framed(second.Append(first.Append(nil)))); got.Code != wire.OK || got.Call != 1 {
			t.Fatalf("call %d was answered first: %v", got.Call, got.Error())
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), answerWithin)
	defer cancel()
	for found := false; !found; {
		item, err := c.Get(ctx, rowKey(0, 0), cascade.MaxAge(0))
		noError(t, err)
		found = item.Version != 0 && len(item.Value) == 0
	}
	if item, err := c.Get(t.Context(), rowKey(0, 1), cascade.MaxAge(0)); err != nil || item.Version != 0 {
		t.Errorf("a deleted row has version %d, %v", item.Version, err)
	}
	if after, err := c.Locate(t.Context(), 0); err != nil || after.Primary != before.Primary {
		t.Errorf("the primary went from %s to %s, %v", before.Primary, after.Primary, err)
	}
}
