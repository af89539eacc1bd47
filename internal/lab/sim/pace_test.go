package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// eachWay runs a test with new copies that come as snapshots, and with ones that are
// replayed from the log because every donor refuses.
func eachWay(t *testing.T, s shape, test func(*testing.T, *cluster)) {
	t.Parallel()
	for name, noDonors := range map[string]bool{"snapshots": false, "replay": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := calmCluster(t, s)
			c.noDonors = noDonors
			test(t, c)
		})
	}
}

// received returns the bytes of a node's snapshots and feeds.
func (n *node) received() uint64 {
	return n.process.core.Counts().TreeBytes + uint64(n.process.fetched)
}

// awaitReplay lets the refusals run out, so that they do not count as time spent copying.
func (c *cluster) awaitReplay(node shard.NodeID) {
	n := c.byID[node]
	if before := n.received(); c.noDonors {
		c.await(time.Minute, lookEvery, func() bool { return n.received() > before })
	}
}

// The new copies are most of the shard's followers, and far behind for a long time.
func TestSlowMoveKeepsItsPaceAndSlowsNoWrite(t *testing.T) {
	eachWay(t, shape{nodes: 12, shards: 2}, slowMove)
}

func slowMove(t *testing.T, c *cluster) {
	p := c.newPlanner()
	spares := c.layout.Holders(0)[:6]
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, spares...) })
	load := c.newLoad(2*time.Millisecond, 1000)
	c.advance(15 * time.Second)
	load.gap = 0
	p.order(func(l *placement.Layout) error {
		l.Policy.Followers, l.Policy.Rate = 3, placement.MinRate
		return l.Restore(spares...)
	})
	c.awaitReplay(spares[0])
	written, began := c.committedBytes, c.now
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
	eachWay(t, shape{nodes: 8, shards: 4}, pauseNewcomers)
}

func pauseNewcomers(t *testing.T, c *cluster) {
	p, spares := c.newPlanner(), c.layout.Holders(0)[1:5]
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, spares...) })
	load := c.newLoad(2*time.Millisecond, 1000)
	c.advance(15 * time.Second)
	if load.gap = 0; !c.noDonors { // The simulated snapshots would grow faster than the rate.
		load.stopped, load = true, c.newLoad(2*time.Millisecond, 10)
	}
	pause := func(paused bool) {
		p.order(func(l *placement.Layout) error { l.Policy.Paused = paused; return nil })
	}
	received := c.byID[spares[0]].received
	p.order(func(l *placement.Layout) error { l.Policy.Rate = placement.MinRate; return l.Restore(spares...) })
	c.awaitReplay(spares[0])
	c.advance(2 * time.Second)
	if pause(true); !c.noDonors { // The snapshot that is on its way still arrives.
		c.await(time.Minute, lookEvery, func() bool { return c.byID[spares[0]].process.fetched > 0 })
	}
	c.advance(3 * time.Second)
	before := received()
	if c.advance(10 * time.Second); received() != before || len(c.layout.Newcomers) != len(spares) {
		t.Fatalf("%d bytes came during a pause, and the newcomers are %v", received()-before, c.layout.Newcomers)
	}
	pause(false)
	alone, began := time.Duration(uint64(c.committedBytes)-before)*time.Second/placement.MinRate, c.now
	done := c.await(2*time.Minute, lookEvery, func() bool { return len(c.layout.Newcomers) == 0 })
	if taken := c.now.sub(began); !done || taken < alone*3/4 || taken > alone*3/2 {
		t.Errorf("the rate allows %v, and it took %v: %s", alone, taken, p.undone())
	}
	if gap := load.longestGap(); gap > 100*time.Millisecond {
		t.Errorf("writes stopped for %v", gap)
	}
}

func TestAPausedNewcomerFinishesOnlyItsBegunCopyForErasure(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 5, shards: 4})
	p, spare := c.newPlanner(), c.layout.Holders(0)[1]
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, spare) })
	load := c.newLoad(20*time.Millisecond, 10_000)
	c.advance(15 * time.Second)
	load.stopped = true
	p.order(func(l *placement.Layout) error { l.Policy.Rate = placement.MinRate; return l.Restore(spare) })
	newcomer := c.byID[spare].process
	count := func(holds func(wire.CopyStatus) bool) int {
		return len(slices.DeleteFunc(newcomer.core.Copies(), func(s wire.CopyStatus) bool { return !holds(s) }))
	}
	serves := func(s wire.CopyStatus) bool { return s.Serving }
	c.await(time.Minute, time.Millisecond, func() bool {
		return count(func(s wire.CopyStatus) bool { return strings.Contains(s.Problem, "installing") }) > 0
	})
	p.order(func(l *placement.Layout) error { l.Policy.Paused = true; return nil })
	c.advance(20 * time.Second)
	before := count(serves)
	newcomer.input(func() { newcomer.core.FinishCopies(true) })
	if c.advance(10 * time.Second); before != 0 || count(serves) != 1 {
		t.Errorf("%d copies served, and then %d: %+v", before, count(serves), newcomer.core.Copies())
	}
}

// However deep the new group's tree, and though no member's log reaches back to a snapshot.
func TestMovesTakeTheirBytesOverTheRateAndSpareTheMembers(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 20, shards: 4, fanout: 2})
	p, spares := c.newPlanner(), c.layout.Holders(0)[:10]
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, spares...) })
	filler := c.newClient(world.Regions[0])
	for range 100 {
		for _, truth := range c.truths {
			filler.submit(c.newWrite(truth.id, shard.Op{Kind: shard.OpPut, Key: []byte("bulk"), Value: make([]byte, 100<<10)}))
		}
		c.advance(50 * time.Millisecond)
	}
	c.newLoad(10*time.Millisecond, 10)
	for _, n := range c.nodes {
		n.disk.keep, n.disk.flushes = 200, 1
	}
	members, seen := c.layout.Homes[0].Members, len(c.events)
	p.order(func(l *placement.Layout) error {
		l.Policy.Followers, l.Policy.Rate = 7, placement.MinRate
		return l.Restore(spares...)
	})
	// The simulator brings a layout to each taker and donor after a random wait, which is no part of the rate.
	c.await(time.Minute, lookEvery, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.layout.Arriving(3, spares[0]) })
	})
	began := c.now
	moved := c.await(2*time.Minute, lookEvery, func() bool { return c.layout.Homes[2].Group == 1 && c.layout.Homes[3].Group == 1 })
	least := time.Duration(c.committedBytes/2) * time.Second / placement.MinRate
	if taken := c.now.sub(began); !moved || taken < least*9/10 || taken > least*21/20 {
		t.Errorf("the rate allows %v, and it took %v: %s", least, taken, p.undone())
	}
	installed := 0
	for _, e := range c.events[seen:] {
		if e.Kind != replica.Installed {
			continue
		}
		if installed++; slices.Contains(members, e.Peer) {
			t.Errorf("%s took a snapshot from the member %s", e.node.ID, e.Peer)
		}
	}
	if installed != 2*len(spares) {
		t.Errorf("%d snapshots were installed", installed)
	}
}
