package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// In these runs a resting shard changes hands without its sentry (F6, F7). They have no readers, who would
// wake it. The simulator checks every date that a copy offers to readers all the same.

// news lists the messages that would tell a primary of a takeover, but for the answers to shared rounds.
var news = []string{"Claim", "Announce", "Append", "Proof", "Reject", "Deposition", "Poll"}

// urgeTakeover makes a secondary take one shard over, and leaves its primary unaware.
func (c *cluster) urgeTakeover(id shard.ID, heir *node) {
	config, p := c.store.config(id), heir.process
	if p == nil {
		return
	}
	var frame wire.Encoder
	frame.Add(config.Primary().Boot, id, &wire.Handover{Epoch: config.Epoch, Slow: true})
	p.input(func() { _ = p.core.Deliver(config.Primary().Node, frame.Take()) })
}

func (c *cluster) dropBetween(from, to *node, kinds ...string) {
	for _, l := range c.network.between([]*node{from}, []*node{to}) {
		l.dropped = kinds
	}
}

// Each secondary tells of the later epoch once, and neither of those answers ends a round.
func TestAShardDoesNotRestPastTheReportOfItsTakeover(t *testing.T) {
	c, id := restingStory(t)
	a, b, third := c.byID["a"], c.byID["b"], c.byID["c"]
	a.storeCut = true
	c.dropInto("a", news...)
	c.dropBetween(b, third, news...)
	c.dropBetween(third, a, append(news, "SharedAck")...)
	third.storeCut = true
	c.advance(syncset.RoundEvery)
	c.urgeTakeover(id, b)
	c.advance(3 * syncset.RoundEvery)

	c.dropBetween(b, a, append(news, "SharedAck")...)
	c.dropBetween(third, a, news...)
	c.advance(2 * syncset.RoundEvery)
	c.dropBetween(b, third)
	c.advance(3 * syncset.RoundEvery)
	c.dropInto("a", news...)

	before := c.truths[id].head.point
	c.writeOnce(id, "b", shard.Op{})
	c.advance(shard.MaxAge)
	if old := a.status(id); c.truths[id].head.point == before || old.Config.Epoch != 1 || old.Serving {
		t.Errorf("want a write on b, and no reads on a%s", c.describe(id))
	}
}

// The secondaries know of a new plan for one shard, so there it has left its sentry's cohort.
func TestAPrimaryThatIsLateWithALayoutKeepsItsRestingShards(t *testing.T) {
	c, id := restingStory(t)
	next := *c.layout
	next.Version, next.Homes = next.Version+1, slices.Clone(next.Homes)
	next.Homes[id].Members = []shard.NodeID{"a", "b", "f1"}
	for _, name := range []shard.NodeID{"b", "c"} {
		p := c.byID[name].process
		p.input(func() { p.take(&next) })
	}
	if c.advance(2 * shard.MaxAge); c.store.config(id).Epoch != 1 {
		t.Errorf("the primary was deposed%s", c.describe(id))
	}
}

func TestRandomTakeoversOfRestingShards(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		rng := rand.New(rand.NewPCG(uint64(seed), 11))
		s := shape{nodes: pick(rng, 4, 5, 7), regions: pick(rng, 1, 2, 3), shards: pick(rng, 6, 12), fanout: pick(rng, 1, 2, 8), syncSets: 1}
		c, err := newCluster(seed, s, trace)
		if err != nil {
			return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
		}
		c.advance(warmUp)
		const takeovers = 4
		for range takeovers {
			c.takeOverUnheard(shard.ID(c.rng.IntN(s.shards)))
		}
		c.endFaults(false)
		if c.settle(); c.err != nil {
			return Summary{}, fmt.Errorf("seed %d, %+v: %w", seed, s, c.err)
		}
		return c.summary(takeovers), nil
	})
}

// takeOverUnheard moves a shard while short losses hit its members' links, and then writes to it.
func (c *cluster) takeOverUnheard(id shard.ID) {
	config := c.store.config(id)
	old := c.byID[config.Primary().Node]
	secondaries := slices.DeleteFunc(c.shuffledMembers(config), func(n *node) bool { return n == old })
	heir, other, toldIn := secondaries[0], secondaries[len(secondaries)-1], c.rng.IntN(8)
	old.storeCut, heir.storeCut, other.storeCut = true, false, other != heir
	var ownNews []string
	for _, kind := range news {
		ownNews = append(ownNews, fmt.Sprint(kind, "@", id))
	}
	for step := range 8 {
		c.network.healAll()
		c.dropInto(old.ID, ownNews...)
		c.dropBetween(pick(c.rng, secondaries...), old, append(slices.Clip(ownNews), "SharedAck")...)
		if step < toldIn {
			c.dropBetween(heir, other, ownNews...)
		}
		if step == 1 {
			c.urgeTakeover(id, heir)
		}
		c.advance(c.upTo(4 * syncset.RoundEvery))
	}
	c.network.healAll()
	c.dropInto(old.ID, ownNews...)
	c.writeOnce(id, c.store.config(id).Primary().Node, shard.Op{})
	c.advance(time.Second)
}
