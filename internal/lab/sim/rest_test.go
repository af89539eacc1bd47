package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
)

// TestRandomWithRestingShards spreads the usual clients over so many shards that most of them rest.
func TestRandomWithRestingShards(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		rng := rand.New(rand.NewPCG(uint64(seed), 2))
		s := randomShape(rng)
		s.shards, s.nodes, s.groups, s.localSync = pick(rng, 6, 12, 24), min(s.nodes, 9), min(s.groups, 2), false
		return randomOn(s, seed, trace)
	})
}

func TestQuietShardsCostNoMessages(t *testing.T) {
	t.Parallel()
	heard := func(shards int) (messages uint64) {
		c, err := newCluster(1, shape{nodes: 9, regions: 3, shards: shards, syncSets: 1}, traceOutput(t))
		if err != nil {
			t.Fatal(err)
		}
		total := func() (sum uint64) {
			for _, n := range c.nodes {
				tally := n.process.core.Heard()
				sum += tally.Messages + tally.Items
			}
			return sum
		}
		c.advance(2 * warmUp)
		before := total()
		if c.advance(2 * shard.MaxAge); c.err != nil {
			t.Fatal(c.err)
		}
		for _, n := range c.nodes {
			if last := n.status(shard.ID(shards - 1)); n.process.core.Resting() != shards-1 || last.Age > time.Second {
				t.Errorf("%d of %d copies rest on %s, and the last is %v old", n.process.core.Resting(), shards, n.ID, last.Age)
			}
		}
		return total() - before
	}
	if few, many := heard(2), heard(100); many > few+few/20 {
		t.Errorf("2 shards took %d messages, and 100 took %d", few, many)
	}
}

// restingStory begins with four shards, of which three rest. It returns one of those.
func restingStory(t *testing.T) (*cluster, shard.ID) {
	t.Parallel()
	c, err := newCluster(Seed(max(*seedFlag, 1)), shape{nodes: 5, shards: 4, syncSets: 1}, traceOutput(t))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if c.err != nil {
			t.Error(c.err)
		}
	})
	c.advance(warmUp)
	for _, n := range c.nodes {
		if n.process.core.Resting() != 3 {
			t.Fatalf("%d copies rest on %s", n.process.core.Resting(), n.ID)
		}
	}
	return c, shard.ID(slices.IndexFunc(c.byID["a"].process.published, func(p published) bool { return p.shared != nil }))
}

func (c *cluster) writeOnce(id shard.ID, to shard.NodeID, op shard.Op) {
	op.Kind, op.Key = shard.OpPut, []byte("k")
	c.attempt(c.newWrite(id, op), c.byID[to], localDelay, func(writes.Result) {})
}

func (c *cluster) dropInto(to shard.NodeID, kinds ...string) {
	for _, l := range c.network.between(c.nodes, []*node{c.byID[to]}) {
		l.dropped = kinds
	}
}

// The simulator checks each date that a copy is given against what had truly committed.
func TestACopyThatMissedItsWakingIsNotVouchedFor(t *testing.T) {
	c, id := restingStory(t)
	own := []string{fmt.Sprint("Feed@", id), fmt.Sprint("Proof@", id), fmt.Sprint("Progress@", id)}
	c.dropInto("f2", append(own, "SharedProof")...)
	c.writeOnce(id, "a", shard.Op{})
	c.advance(400 * time.Millisecond)
	c.dropInto("f2")
	c.advance(time.Second)
	if got := c.byID["f2"].status(id); got.Committed != c.truths[id].head.point || got.Age > time.Second/2 {
		t.Errorf("f2 has not caught up: %+v", got)
	}
}

func TestASharedRoundTellsOfATakeoverOfOneShard(t *testing.T) {
	c, id := restingStory(t)
	a, b := c.byID["a"], c.byID["b"].process
	a.storeCut = true
	c.dropInto("a", news...)
	c.urgeTakeover(id, b.node)
	c.advance(time.Second)
	c.writeOnce(id, "b", shard.Op{})
	c.advance(shard.MaxAge)
	if old := a.status(id); !b.node.status(id).Writable || old.Config.Epoch != 1 || old.Serving || a.process.core.Resting() != 2 {
		t.Errorf("%d copies rest on the old primary%s", a.process.core.Resting(), c.describe(id))
	}
}

func TestARestingPrimaryExpiresItsKeys(t *testing.T) {
	c, id := restingStory(t)
	a := c.byID["a"]
	c.writeOnce(id, "a", shard.Op{Expiry: shard.ExpiryAfter, Number: 3000})
	if c.advance(2 * time.Second); a.process.core.Resting() != 3 || len(a.disk.states[id].rows) != 1 {
		t.Fatal("the shard does not rest with its key")
	}
	if c.advance(time.Second + 2*syncset.Tick); len(a.disk.states[id].rows) != 0 {
		t.Error("the key has outlived its time")
	}
}

func TestASecondaryOfARestingShardAsksForALostCommit(t *testing.T) {
	c, id := restingStory(t)
	b, before := c.byID["b"], c.truths[id].head.point
	c.writeOnce(id, "a", shard.Op{})
	for b.status(id).Last == before {
		c.advance(10 * time.Microsecond)
	}
	c.dropInto("b", fmt.Sprint("Append@", id))
	c.advance(400 * time.Millisecond)
	c.dropInto("b")
	if c.advance(400 * time.Millisecond); b.status(id).Committed == before {
		t.Error(c.describe(id))
	}
}

func TestRestingShardsLeaveASlowSecondaryWithTheOneThatIsWritten(t *testing.T) {
	c, id := restingStory(t)
	c.byID["c"].disk.syncTime, c.byID["c"].disk.syncsEvenly = 200*time.Millisecond, true
	for range 10 {
		c.writeOnce(id, "a", shard.Op{})
		c.advance(300 * time.Millisecond)
	}
	if _, listed := c.store.config(id).Listed("c"); listed || c.sets() != 1 {
		t.Errorf("there are %d sync sets%s", c.sets(), c.describe(id))
	}
}

func TestShardsThatRestBetweenWritesLeaveASlowSecondary(t *testing.T) {
	tell(t, `
		cluster nodes=7 shards=4
		load 400ms
		fsync c 200ms exactly
		within 3s c.member=no sets=1
	`)
}

func TestMoreShardsThanWakeInATickFailOverToOneSyncSet(t *testing.T) {
	t.Parallel()
	const shards = 600
	c := calmCluster(t, shape{nodes: 5, regions: 2, shards: shards, syncSets: 1})
	c.limitProcessors(usualCores)
	c.byID["a"].cutPower(false)
	c.advance(shard.MaxAge)
	primary := c.byID[c.store.config(0).Primary().Node].process
	if c.err != nil || c.sets() != 1 || primary == nil || primary.core.Resting() != shards-1 {
		t.Errorf("%d sync sets: %v%s", c.sets(), c.err, c.describe(shards-1))
	}
}
