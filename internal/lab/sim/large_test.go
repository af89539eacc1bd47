package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
)

func TestLargeCohorts(t *testing.T) {
	runs := []play{Random, RollingBack, RollingBack, RollingAroundStops, Forgetting, Reshaping}
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return runs[int(seed%Seed(len(runs)))](seed|largeCohorts, trace)
	})
}

// In these tests a cohort has over 256 shards, and so is large.

func TestS7ALargeCohortFailsOverInOneSwapWithinARegionToo(t *testing.T) {
	tell(t, `
		cluster nodes=4 shards=260
		kill a
		within 1s primary=b members=b,c,f1 writable=yes
		expect epoch=2
	`)
}

func TestS9ALargeCohortStillAsksItsFollowersWhenAMemberIsLate(t *testing.T) {
	tell(t, `
		cluster nodes=5 shards=260
		backup a,b,c
		put k=v => confirmed
		advance 1s
		crash a,b,c
		rollback-silently a,b,c
		drop f1,f2 a,b,c Feed
		delay f1,f2 a,b,c 500ms
		start a,b
		advance 2500ms
		start c
		during 2s epoch=1
	`)
}

func TestS9ALargeCohortHearsItsFollowersAlthoughItsNoteWentBackToo(t *testing.T) {
	tell(t, `
		cluster nodes=5 shards=260
		backup a
		put k=v => confirmed
		advance 1s
		kill a,b,c
		rollback-silently a
		rollback-note a
		drop f1,f2 a Feed
		delay f1,f2 a 100ms
		start a
		during 3s epoch=1
	`)
}

func (c *cluster) recoveredShards() (count int) {
	for _, t := range c.truths {
		if t.head.point.Epoch > 1 {
			count++
		}
	}
	return count
}

func TestS18OnlyOneMemberOfALargeCohortAsksTheFollowers(t *testing.T) {
	t.Parallel()
	const shards = 260
	c := calmCluster(t, shape{nodes: 8, shards: shards})
	for _, n := range c.nodes {
		n.cutPower(false)
	}
	for _, n := range slices.Backward(c.nodes) {
		n.start()
		c.advance(400 * time.Millisecond)
	}
	if !c.await(3*time.Second, syncset.Tick, func() bool { return c.recoveredShards() == shards }) {
		t.Fatalf("%d shards have recovered: %v", c.recoveredShards(), c.err)
	}
	if inquiries := heardBy([]*node{c.byID["f1"]}, "Inquiry"); inquiries != shards {
		t.Errorf("a follower got %d inquiries", inquiries)
	}
}

func TestS18AHugeCohortsShardsRecoverInTurns(t *testing.T) {
	t.Parallel()
	const shards, atOnce = 23, 8
	c, err := newCluster(1|largeCohorts, shape{nodes: 3, shards: shards}, traceOutput(t))
	if err != nil {
		t.Fatal(err)
	}
	c.advance(warmUp)
	for _, n := range c.nodes {
		n.cutPower(false)
	}
	c.byID["a"].start()
	c.byID["b"].start()
	c.advance(6 * time.Second)
	if problem := c.byID["a"].status(shards - 1).Problem; problem != syncset.Unheard {
		t.Errorf("while a member is away, the last shard says %q", problem)
	}
	const beats = 6 * 5
	if inquiries := heardBy([]*node{c.byID["b"]}, "Inquiry"); inquiries > beats*atOnce {
		t.Errorf("a member got %d inquiries", inquiries)
	}
	c.byID["c"].start()
	recovered := c.await(5*time.Second, syncset.RoundEvery, func() bool { return c.recoveredShards() == shards })
	if takeovers := (&slice{cluster: c}).count(0)[replica.TookOver]; !recovered || takeovers != shards {
		t.Errorf("%d shards have recovered, with %d takeovers: %v", c.recoveredShards(), takeovers, c.err)
	}
}
