package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestABatchWaitsUntilTheOneBeforeItIsPaidFor(t *testing.T) {
	c := &client{ctx: t.Context(), node: new(node), workspace: new(workspace)}
	c.writes = []submission{{Request: &wire.Request{Write: shard.Write{Ops: make([]shard.Op, 250)}}}}
	c.node.engine.intake.setLimit(1000)
	began := clock.Now()
	c.awaitIntake(began)
	c.awaitIntake(began)
	if took := clock.Now().Sub(began); took < 100*time.Millisecond {
		t.Errorf("two batches of a quarter of a second's operations took %v", took)
	}
}

func TestOnlyACrowdIsRefusedForALimitsLine(t *testing.T) {
	c, now := &client{node: new(node)}, shard.Instant(time.Hour)
	intake := &c.node.engine.intake
	intake.setLimit(1000)
	intake.book(1000, now)
	if c.flooded(now) {
		t.Error("a client is refused although its credits can hold it back")
	}
	intake.waiting.Store(maxSharedStep + 1)
	if !c.flooded(now) {
		t.Error("a crowd is not refused")
	}
	c.shared = true
	if c.flooded(now) {
		t.Error("a forwarder is refused")
	}
}
