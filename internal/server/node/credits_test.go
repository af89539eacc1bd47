package node

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A repeat that has a receipt is confirmed in the step that takes it, and that step began before the write was taken.
func TestAWriteConfirmedInItsOwnStepCostsNoOtherItsAnswer(t *testing.T) {
	c := &client{node: new(node), level: shard.Level5}
	began := shard.Instant(time.Hour)
	c.node.engine.beganAt = began
	c.grantCredits(began.Add(-70*time.Millisecond), false)
	c.answer(1, writes.Result{Position: 2})
	c.grantCredits(began.Add(time.Microsecond), false)
	c.answer(2, writes.Result{Position: 1})

	var answered []wire.CallID
	for frame := c.answers; len(frame) > 0; {
		var response wire.Response
		var err error
		if frame, err = response.Decode(frame); err != nil {
			t.Fatal(err)
		}
		if response.Verb == wire.Change {
			answered = append(answered, response.Call)
		}
	}
	if !slices.Equal(answered, []wire.CallID{1, 2}) {
		t.Errorf("of calls 1 and 2, the link is told of %v", answered)
	}
}
