package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestReshaping(t *testing.T) { runRandom(t, Reshaping) }

func calmCluster(t *testing.T, s shape) *cluster {
	c, err := newCluster(1, s, traceOutput(t))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if c.err != nil {
			t.Error(c.err)
		}
	})
	c.advance(2 * time.Second)
	return c
}

func TestMovesKeepThreeMembersInTwoRegions(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 12, regions: 3, shards: 4})
	p, load := c.newPlanner(), c.newLoad(20*time.Millisecond, 10)
	var longest time.Duration
	for _, order := range []func(*placement.Layout) error{
		func(l *placement.Layout) error { l.Policy.Followers = 3; return nil },
		func(l *placement.Layout) error { return l.Retire(placement.Removing, "a") },
		func(l *placement.Layout) error { policy := l.Policy; policy.Followers = 8; return l.SetPolicy(policy) },
	} {
		p.order(order)
		c.await(15*time.Second, 10*time.Millisecond, func() bool { longest = max(longest, load.longestGap()); return false })
		if undone := p.undone(); undone != "" {
			t.Fatal(undone)
		}
	}
	for _, config := range slices.Concat(c.store.history...) {
		regions := map[shard.Region]bool{}
		for _, m := range config.Members {
			regions[c.byID[m.Node].Region] = true
		}
		if len(config.Members) < shard.FullSet || len(regions) < 2 {
			t.Errorf("a move made the config %+v", config)
		}
	}
	if freed := c.summary(0).Events[replica.Freed]; freed == 0 || longest > time.Second {
		t.Errorf("%d copies were freed, and writes stopped for %v", freed, longest)
	}
}

func TestPrimaryReturnsAfterCalmAndEverLater(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 6, regions: 3})
	a := c.byID["a"]
	home := func() bool { return c.store.config(0).Primary().Node == "a" }
	for _, calm := range []time.Duration{syncset.ReturnAfter, 2 * syncset.ReturnAfter} {
		a.kill()
		c.advance(3 * time.Second)
		a.start()
		if c.await(calm-time.Second, time.Second, home) {
			t.Fatalf("the primary returned before %v of calm", calm)
		}
		if !c.await(10*time.Second, time.Second, home) {
			t.Fatalf("the primary has not returned after %v of calm:%s", calm, c.describe(0))
		}
		c.advance(time.Second)
	}
}

func TestNodeThatKeepsFailingDoesNotReturn(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 5})
	a := c.byID["a"]
	for range 4 {
		a.pause()
		c.advance(3 * time.Second)
		a.resume()
		c.advance(syncset.ReturnAfter / 2)
	}
	if takeovers := c.summary(0).Events[replica.TookOver]; takeovers != 1 {
		t.Errorf("there were %d takeovers", takeovers)
	}
}

// A joiner frees its copy while its answers are still on their way to the primary (S11).
func TestLateAnswerDoesNotSeatAFreedCopy(t *testing.T) {
	t.Parallel()
	for seed := Seed(1); seed <= 8; seed++ {
		c, err := newCluster(seed, shape{nodes: 4}, traceOutput(t))
		if err != nil {
			t.Fatal(err)
		}
		c.advance(3 * time.Second)
		primary, joiner := c.byID["a"], c.byID["f1"]
		answers, appends := c.network.link(joiner, primary), c.network.link(primary, joiner)
		joiner.pause() // So the primary goes on with two members, and with its proofs.
		c.byID["c"].kill()
		c.advance(7 * time.Second)
		answers.held[wire.Live] = true
		joiner.resume()
		c.advance(100 * time.Millisecond)
		appends.dropped = []string{"Append"}
		without, _ := c.layout.Edit(func(l *placement.Layout) error {
			l.Groups[0].Nodes = []shard.NodeID{"a", "b"}
			return nil
		})
		joiner.process.input(func() { joiner.process.take(without) })
		if !c.await(800*time.Millisecond, time.Millisecond, func() bool { return len(joiner.disk.stored()) == 0 }) {
			t.Fatalf("seed %d: the copy was not freed", seed)
		}
		c.network.heal(answers)
		if c.advance(time.Second); c.err != nil {
			t.Fatalf("seed %d: %v", seed, c.err)
		}
	}
}
