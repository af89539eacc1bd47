package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAQuietShardDropsReceiptsThatHoldDataAndNoSooner(t *testing.T) {
	c, id := restingStory(t)
	primary := c.byID["a"].process.core.Config(id).Primary().Node
	c.attempt(c.newWrite(id, shard.Op{Kind: shard.OpIncrement, Key: []byte("k"), Number: 4711}), c.byID[primary], localDelay, func(syncset.Result) {})
	holders := func() (count int) {
		for _, n := range c.nodes {
			count += len(n.disk.states[id].receipts())
		}
		return count
	}
	if c.advance(time.Duration(shard.RequestMemory)*time.Millisecond - time.Second); holders() != len(c.nodes) {
		t.Fatalf("only %d copies have the receipt while its write may be repeated", holders())
	}
	written := c.byID[primary].disk.states[id].point.Position
	if c.advance(10 * time.Second); holders() != 0 {
		t.Errorf("%d copies still have the receipt", holders())
	}
	if n := c.byID[primary]; n.disk.states[id].point.Position != written+1 || n.process.core.Resting() != 3 {
		t.Errorf("the log went from %d to %d, and %d copies rest", written, n.disk.states[id].point.Position, n.process.core.Resting())
	}
}
