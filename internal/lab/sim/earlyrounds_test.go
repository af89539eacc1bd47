package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// wantAll asks a node for a proof of each shard, and returns those that have none soon after.
func (c *cluster) wantAll(n *node, shards int) (unproven []shard.ID) {
	p := n.process
	var asked shard.Instant
	p.input(func() {
		asked = p.now()
		for id := range shard.ID(shards) {
			p.core.Want(id, asked)
		}
	})
	c.advance(10 * time.Millisecond)
	for id := range shard.ID(shards) {
		if asked == 0 || p.published[id].proven.Anchor < asked {
			unproven = append(unproven, id)
		}
	}
	return unproven
}

func TestOneEarlyRoundServesAWholeSyncSet(t *testing.T) {
	t.Parallel()
	const shards, asks = 40, 20
	c, err := newCluster(1, shape{nodes: 5, shards: shards, syncSets: 1}, traceOutput(t))
	if err != nil {
		t.Fatal(err)
	}
	heard := func(id shard.NodeID) map[string]uint64 {
		tally := c.byID[id].process.core.Heard()
		return maps.Collect(tally.Kinds())
	}
	c.advance(2 * warmUp)
	primary, asker, bystander := heard("a"), heard("f1"), heard("f2")
	for range asks {
		if unproven := c.wantAll(c.byID["f1"], shards); unproven != nil {
			t.Fatalf("shards %v got no early proof", unproven)
		}
	}
	const regularRounds = asks/10 + 1
	if acks := heard("a")["Ack"] - primary["Ack"]; acks > 2*shards*regularRounds {
		t.Errorf("the primary heard %d answers to rounds of single shards", acks)
	}
	if echoes := heard("f1")["Echo"] - asker["Echo"]; echoes > 2*asks {
		t.Errorf("%d requests took %d echoes", asks, echoes)
	}
	if proofs := heard("f2")["SharedProof"] - bystander["SharedProof"]; proofs > regularRounds {
		t.Errorf("a node that asked for nothing got %d shared proofs", proofs)
	}
	if c.err != nil {
		t.Error(c.err)
	}
}

// The simulator checks each date that a copy is given against what had truly committed.
func TestAnEarlySharedRoundDoesNotProveAShardThatWasTakenOver(t *testing.T) {
	c, id := restingStory(t)
	a, b := c.byID["a"], c.byID["b"]
	a.storeCut = true
	c.dropInto("a", news...)
	c.urgeTakeover(id, b)
	c.advance(time.Second)
	c.writeOnce(id, "b", shard.Op{})
	c.advance(100 * time.Millisecond)
	if unproven := c.wantAll(a, 4); len(unproven) != 1 || unproven[0] != id {
		t.Errorf("shard %d was taken over, and the old primary has no proof of %v", id, unproven)
	}
}

func TestEarlyRoundsGoOnWithoutSharedOnes(t *testing.T) {
	c, _ := restingStory(t)
	c.dropInto("a", "SharedAck")
	c.advance(time.Second)
	if unproven := c.wantAll(c.byID["a"], 4); unproven != nil {
		t.Errorf("shards %v got no early proof", unproven)
	}
}
