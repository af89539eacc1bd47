package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
)

// shardWithAReply increments a key of a resting shard.
func shardWithAReply(t *testing.T) (c *cluster, id shard.ID, primary shard.NodeID) {
	c, id = restingStory(t)
	primary = c.byID["a"].process.core.Config(id).Primary().Node
	increment(c, id, primary)
	return c, id, primary
}

func increment(c *cluster, id shard.ID, primary shard.NodeID) {
	c.attempt(c.newWrite(id, shard.Op{Kind: shard.OpIncrement, Key: []byte("k"), Number: 4711}), c.byID[primary], localDelay, func(writes.Result) {})
}

// watchLastReply returns a check that a node's disk still has the reply to a shard's last write.
func watchLastReply(n *node, id shard.ID) (kept func() bool) {
	reply := n.disk.states[id].receipt
	return func() bool {
		return slices.ContainsFunc(n.disk.states[id].receipts(), func(r shard.Receipt) bool { return bytes.Equal(r.Outcome, reply.Outcome) })
	}
}

func TestALaterReplyDoesNotProlongAnEarlierOne(t *testing.T) {
	c, id, primary := shardWithAReply(t)
	c.advance(time.Second)
	earlier := watchLastReply(c.byID[primary], id)
	c.advance(170 * time.Second)
	increment(c, id, primary)
	c.advance(time.Second)
	later := watchLastReply(c.byID[primary], id)
	if c.advance(40 * time.Second); earlier() || !later() {
		t.Errorf("after three and a half minutes, the first reply is kept: %t, and the second: %t", earlier(), later())
	}
	if c.advance(150 * time.Second); later() {
		t.Error("the second reply outlasts its time")
	}
}

func TestAReplyLeavesWithinTheShortestTimeForErasure(t *testing.T) {
	c, id, primary := shardWithAReply(t)
	c.advance(time.Second)
	kept := watchLastReply(c.byID[primary], id)
	c.writeOnce(id, primary, shard.Op{Value: []byte("new")})
	const lapse = 11 * time.Minute / 3 // The rest of the shortest --erase-within is for a purge.
	if c.advance(lapse - time.Second); kept() {
		t.Errorf("the reply outlasts %v", lapse)
	}
}

func TestAQuietShardDropsReceiptsThatHoldDataAndNoSooner(t *testing.T) {
	c, id, primary := shardWithAReply(t)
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
