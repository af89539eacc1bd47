package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
)

func TestALongTickLeavesAsLongToOtherSteps(t *testing.T) {
	c, err := newCluster(1, shape{nodes: 3}, nil)
	if err != nil {
		t.Fatal(err)
	}
	n := c.nodes[0]
	core, began := n.process.core, n.process.now().Add(time.Second)
	ticksAfter := func(d time.Duration) bool {
		core.Begin(began.Add(d), n.wall())
		if _, err := core.End(); err != nil {
			t.Fatal(err)
		}
		return core.Ticked()
	}
	if !ticksAfter(0) {
		t.Fatal("a tick was overdue, and did not happen")
	}
	core.Respite(began.Add(80 * time.Millisecond))
	if ticksAfter(81*time.Millisecond) || ticksAfter(159*time.Millisecond) || !ticksAfter(160*time.Millisecond) {
		t.Error("after a tick of 80 ms, the next should begin 80 ms later")
	}
	core.Respite(began.Add(time.Minute))
	if !ticksAfter(time.Minute + time.Second) {
		t.Error("a pause in the middle of a tick puts the next one off")
	}
}

func TestALongTickIsPutOffForOneStepOnly(t *testing.T) {
	c, _ := restingStory(t)
	n := c.byID["b"]
	core, now := n.process.core, n.process.now()
	step := func() (putOff, ticked bool) {
		core.Begin(now, n.wall())
		putOff = core.PutOffTick()
		if _, err := core.End(); err != nil {
			t.Fatal(err)
		}
		return putOff, core.Ticked()
	}
	now = now.Add(syncset.Tick)
	if putOff, ticked := step(); putOff || !ticked {
		t.Fatal("a short tick was put off")
	}
	core.Respite(now.Add(time.Millisecond))
	now = now.Add(syncset.Tick - time.Millisecond)
	if putOff, ticked := step(); !putOff || ticked {
		t.Error("a long tick ran in the step that was due anyway")
	}
	if putOff, ticked := step(); putOff || !ticked {
		t.Error("it did not run in the next")
	}
}
