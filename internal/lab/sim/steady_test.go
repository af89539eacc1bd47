package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

const steadyShards = 48

// steadyStory begins with so many shards being written that most copies are steady. It returns a shard that is no sentry.
func steadyStory(t *testing.T) (*cluster, shard.ID) {
	t.Parallel()
	c, err := newCluster(Seed(max(*seedFlag, 1)), shape{nodes: 6, shards: steadyShards, syncSets: 1}, traceOutput(t))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if c.err != nil {
			t.Error(c.err)
		}
	})
	c.advance(warmUp)
	id := shard.ID(0)
	for c.byID["a"].process.published[id].shared == nil {
		id++
	}
	c.writeEveryShard(500 * time.Millisecond)
	return c, id
}

func (c *cluster) writeEveryShard(lasting time.Duration) {
	const gap = 50 * time.Millisecond
	for range lasting / gap {
		for id := range shard.ID(steadyShards) {
			c.writeOnce(id, "a", shard.Op{})
		}
		c.advance(gap)
	}
}

func TestCopiesThatFollowABusyPrimaryGetFewTicks(t *testing.T) {
	c, _ := steadyStory(t)
	before := map[shard.NodeID]int{}
	for _, n := range c.nodes {
		before[n.ID] = n.process.core.Effort().Reviews
	}
	c.writeEveryShard(time.Second)
	ticks := int(time.Second / syncset.Tick)
	for _, n := range c.nodes[1:] {
		reviews := n.process.core.Effort().Reviews - before[n.ID]
		if resting := n.process.core.Resting(); resting > 0 || reviews > steadyShards*ticks/2 || reviews < steadyShards*ticks/5 {
			t.Errorf("%s made %d reviews in %d ticks, and %d of its copies rest", n.ID, reviews, ticks, resting)
		}
	}
}

func TestAStandbyTellsOfFewShardsAndStillCoversAStalledParent(t *testing.T) {
	c, id := steadyStory(t)
	f3 := c.byID["f3"]
	heard := func() uint64 { return f3.process.core.Heard().Messages }
	before := heard()
	c.writeEveryShard(time.Second)
	const feeds, proofs, positions = 20 * steadyShards, 10 * steadyShards, 20 * steadyShards
	if got := heard() - before; got >= feeds+proofs+positions {
		t.Errorf("a follower got %d messages in a second", got)
	}
	c.byID[f3.status(id).Parent].pause()
	c.writeEveryShard(200 * time.Millisecond)
	for id := range shard.ID(steadyShards) {
		if f3.status(id).Committed != c.truths[id].head.point {
			t.Fatal(c.describe(id))
		}
	}
}

func TestASteadyCopyNoticesThatItsOwnFeedHasEnded(t *testing.T) {
	c, id := steadyStory(t)
	parent := c.byID[c.byID["f3"].status(id).Parent]
	for _, l := range c.network.between([]*node{parent}, []*node{c.byID["f3"]}) {
		l.dropped = []string{fmt.Sprint("Feed@", id), fmt.Sprint("Proof@", id)}
	}
	for range 10 {
		if c.writeEveryShard(200 * time.Millisecond); c.byID["f3"].status(id).Age > 300*time.Millisecond {
			t.Fatal(c.describe(id))
		}
	}
}

func TestSteadySecondariesTakeOverInTheSameTickAsTheirSentry(t *testing.T) {
	c, _ := steadyStory(t)
	c.byID["a"].pause()
	taken := func() (count int) {
		for id := range shard.ID(steadyShards) {
			if c.byID["b"].status(id).Config.Primary().Node != "a" {
				count++
			}
		}
		return count
	}
	for waited := time.Duration(0); taken() == 0; waited += time.Millisecond {
		if c.advance(time.Millisecond); waited > time.Second {
			t.Fatal("nobody has taken over")
		}
	}
	if c.advance(syncset.Tick / 2); taken() < steadyShards {
		t.Errorf("only %d shards have a new primary", taken())
	}
}
