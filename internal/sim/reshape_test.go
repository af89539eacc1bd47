package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/syncset"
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

// The new copies are most of the shard's followers, and far behind for a long time.
func TestSlowMoveKeepsItsPaceAndSlowsNoWrite(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 12, shards: 2})
	p := c.newPlanner()
	spares := c.layout.Holders(0)[:6]
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, spares...) })
	load := c.newLoad(5*time.Millisecond, 2500) // Few enough entries to be replayed.
	c.advance(15 * time.Second)
	load.gap = 0
	written, began := c.committedBytes, c.now
	p.order(func(l *placement.Layout) error {
		l.Policy.Followers, l.Policy.Rate = 3, placement.MinRate
		return l.Restore(spares...)
	})
	copied := c.await(time.Minute, lookEvery, func() bool { return c.layout.Homes[1].Group == 1 })
	taken := c.now.sub(began)
	if !copied || taken < time.Duration(written/2)*time.Second/placement.MinRate {
		t.Errorf("copying %d bytes took %v: %s", written/2, taken, p.undone())
	}
	if gap := load.longestGap(); gap > 100*time.Millisecond {
		t.Errorf("writes stopped for %v", gap)
	}
	for _, n := range c.holders(1) {
		if age := n.status(1).Age; age > time.Second {
			t.Errorf("the move switched while %s lagged by %v", n.ID, age)
		}
	}
}

func TestLongLogMovesAsOneSnapshotForEachNode(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 7, shards: 1, fanout: 2})
	p, spares := c.newPlanner(), c.layout.Holders(0)[:4]
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, spares...) })
	c.newLoad(time.Millisecond, 10)
	c.advance(10 * time.Second)
	p.order(func(l *placement.Layout) error { return l.Restore(spares...) })
	c.advance(time.Second)
	done := c.await(time.Minute, lookEvery, func() bool { return len(c.layout.Newcomers) == 0 })
	if installed := c.summary(0).Events[replica.Installed]; !done || installed != len(spares) {
		t.Errorf("%d snapshots were installed: %s", installed, p.undone())
	}
}

func TestNewcomersEachKeepThePaceAndStopForAPause(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 8, shards: 4})
	p, spares := c.newPlanner(), c.layout.Holders(0)[1:5]
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, spares...) })
	load := c.newLoad(5*time.Millisecond, 2500) // Few enough entries to be replayed.
	c.advance(15 * time.Second)
	load.gap = 0
	pause := func(paused bool) {
		p.order(func(l *placement.Layout) error { l.Policy.Paused = paused; return nil })
	}
	received := func() uint64 { return c.byID[spares[0]].process.core.Counts().TreeBytes }
	p.order(func(l *placement.Layout) error { l.Policy.Rate = placement.MinRate; return l.Restore(spares...) })
	c.advance(2 * time.Second)
	pause(true)
	c.advance(3 * time.Second)
	before := received()
	if c.advance(10 * time.Second); received() != before || len(c.layout.Newcomers) != len(spares) {
		t.Fatalf("%d bytes came during a pause, and the newcomers are %v", received()-before, c.layout.Newcomers)
	}
	pause(false)
	alone, began := time.Duration(uint64(c.committedBytes)-before)*time.Second/placement.MinRate, c.now
	done := c.await(2*time.Minute, lookEvery, func() bool { return len(c.layout.Newcomers) == 0 })
	if taken := c.now.sub(began); !done || taken < alone*3/4 || taken > 2*alone {
		t.Errorf("the rate allows %v, and it took %v: %s", alone, taken, p.undone())
	}
	if gap := load.longestGap(); gap > 100*time.Millisecond {
		t.Errorf("writes stopped for %v", gap)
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
		answers.held[wire.Live] = true
		c.byID["c"].kill()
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
