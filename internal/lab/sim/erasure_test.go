package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A rebuild of the control store believes a copy that is not marked, and this one lacks the end of its log.
func TestS11AHalfErasedCopyDoesNotSpeakForItsDisk(t *testing.T) {
	t.Run("it is still surplus", func(t *testing.T) { cutPowerWhileErasing(t, false) })
	t.Run("the node has been given the shard again", func(t *testing.T) { cutPowerWhileErasing(t, true) })
}

func cutPowerWhileErasing(t *testing.T, regains bool) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 5, shards: 1, fanout: 2})
	c.snapshotTime = time.Hour // The state outlasts the log by up to that.
	first := c.layout
	p, leaving := c.newPlanner(), c.holders(0)[0]
	c.newLoad(10*time.Millisecond, 10)
	c.advance(time.Second)
	leaving.disk.flushState()
	c.advance(time.Second)
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, leaving.ID) })
	if !c.await(time.Minute, lookEvery, func() bool { return leaving.disk.logs[0].last() == 0 }) {
		t.Fatalf("the log is not erased: %s", p.undone())
	}
	c.advance(100 * time.Millisecond)
	leaving.cutPower(false)
	if regains {
		leaving.layout = first
	}
	if leaving.start(); len(leaving.disk.stored()) == 0 {
		t.Fatal("the state is erased too")
	}
	if seats := leaving.process.core.Seats()[0]; !seats.Refilled {
		t.Errorf("the copy passes for a whole one: %+v", seats)
	}
}

func TestS11AGivenUpCopyDoesNotSpeakForItsDiskAfterACrash(t *testing.T) {
	t.Parallel()
	for name, reached := range map[string]func(*disk) bool{
		"without its log":   func(d *disk) bool { return d.logs[0].last() == 0 },
		"without its state": func(d *disk) bool { return len(d.stored()) == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := calmCluster(t, shape{nodes: 5, shards: 1, fanout: 2})
			c.snapshotTime = 10 * time.Second // The state outlasts the log by up to that.
			full := c.holders(0)[4]
			c.newLoad(10*time.Millisecond, 10)
			c.advance(time.Second)
			full.disk.flushState()
			c.advance(time.Second)
			full.setDisk(wire.DiskStatus{Space: wire.Exhausted, Bytes: 128 << 20, Free: 4 << 20, Spare: 1 << 10})
			c.advance(2 * time.Second)
			full.process.input(func() { full.process.core.GiveUp(0) })
			if !c.await(time.Minute, time.Millisecond, func() bool { return reached(full.disk) }) {
				t.Fatal("the copy is not given up")
			}
			c.advance(20 * time.Millisecond)
			full.cutPower(false)
			full.start()
			if seats := full.process.core.Seats()[0]; !seats.Refilled {
				t.Errorf("the copy passes for a whole one: %+v", seats)
			}
		})
	}
}
