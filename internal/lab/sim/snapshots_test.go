package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// TestRandomSnapshots lets restores, resumes, rebuilds and unheard takeovers follow each other in one cluster.
// Its group has under ten nodes, since a larger one goes on without a silent follower.
func TestRandomSnapshots(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (summary Summary, err error) {
		rng := rand.New(rand.NewPCG(uint64(seed), 12))
		s := shape{nodes: pick(rng, 3, 4, 5, 7), regions: pick(rng, 1, 1, 3), shards: pick(rng, 1, 1, 6), syncSets: 1}
		c, err := newCluster(seed, s, trace)
		if err != nil {
			return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
		}
		r := c.newRebuilder()
		c.newClient(c.nodes[0].Region).every(lookEvery/5, c.noteCaughtUp)
		c.advance(warmUp)
		for round := 1; round <= 2 && err == nil; round++ {
			c.mended, r.mayLose = false, false
			l := c.newLoad(pick(c.rng, 20*time.Millisecond, time.Second), 10)
			config := c.store.config(shard.ID(c.rng.IntN(s.shards)))
			if c.chance(0.3) {
				c.takeOverUnheard(config.Shard)
				c.endFaults(false)
				c.mended, config = false, c.store.config(config.Shard)
			}
			pick(c.rng, c.rollBackPastAnEviction, c.rollBackPastAnEviction, c.rollStoreBack, c.resumeMembers)(config)
			c.store.lost = c.store.lost || c.chance(0.2)
			c.advance(temptFor)
			l.stopped = true
			summary, err = r.finish(seed, s, round, func() {})
		}
		return summary, err
	})
}

// noteCaughtUp counts a restored disk as intact again once all its copies have had a proof.
func (c *cluster) noteCaughtUp() {
	for _, n := range c.nodes {
		if p := n.process; p != nil && !slices.ContainsFunc(p.published, func(shown published) bool { return p.clock.when(shown.proven.Anchor) <= p.startedAt }) {
			n.disk.garbled = false
		}
	}
}

// rollBackPastAnEviction lets a member be replaced, and then takes the store and other nodes back to before
// that. One of each shard's last members keeps its disk, and stays away.
func (c *cluster) rollBackPastAnEviction(config shard.Config) {
	stored := make([]int, len(c.truths))
	evicted := c.shuffledMembers(config)[0]
	for id, history := range c.store.history {
		stored[id] = len(history)
	}
	for _, n := range c.nodes {
		n.backUp()
	}
	pick(c.rng, evicted.kill, evicted.pause, evicted.leave, func() { evicted.storeCut = true; c.split([]*node{evicted}) })()
	c.advance(c.upTo(5 * time.Second))
	var kept []*node
	for _, t := range c.truths {
		members := c.shuffledMembers(c.store.config(t.id))
		if !slices.ContainsFunc(members, func(n *node) bool { return slices.Contains(kept, n) }) {
			kept = append(kept, members[0])
		}
	}
	c.store.restart(func(history []shard.Config) int { return len(history) - stored[history[0].Shard] })
	back := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == evicted || slices.Contains(kept, n) })
	for _, n := range slices.Concat(kept, back) {
		n.cutPower(true)
	}
	c.advance(time.Second)
	c.network.healAll()
	evicted.storeCut = false
	evicted.resume()
	evicted.start()
	for _, n := range back {
		if c.chance(0.3) {
			n.rewind()
			n.wasAway()
		} else {
			n.rollBack(false)
			n.start()
		}
	}
}
