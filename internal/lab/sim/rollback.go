package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// witnessedWithin is the fault model's bound on how long a commit may be known to the members alone.
	witnessedWithin = time.Second
	// inFlightFor is how long after a backup an entry may commit that it already holds.
	inFlightFor = 300 * time.Millisecond
	// temptFor is longer than the nodes that know too little need to go on by themselves.
	temptFor = 8 * time.Second
)

// RollingBack takes disks of members, or the control store, back in place. Those that have
// seen past that moment then stay away, and those that have not are tempted to go on.
func RollingBack(seed Seed, trace io.Writer) (Summary, error) {
	return rollingBack(seed, trace, (*cluster).rollMembersBack, (*cluster).rollStoreBack)
}

// RollingAroundStops is RollingBack for a disk that was saved around orderly stops.
func RollingAroundStops(seed Seed, trace io.Writer) (Summary, error) {
	return rollingBack(seed, trace, (*cluster).rollAroundStops)
}

func rollingBack(seed Seed, trace io.Writer, faults ...func(*cluster, shard.Config)) (Summary, error) {
	s := randomShape(rand.New(rand.NewPCG(uint64(seed), 4)))
	c, err := newCluster(seed, s, trace)
	if err != nil {
		return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
	}
	c.logf("shape: %+v", s)
	r, l := c.newRebuilder(), c.newLoad(50*time.Millisecond, 10)
	c.advance(2*time.Second + c.upTo(time.Second))
	pick(c.rng, faults...)(c, c.store.config(c.shardOf(c.nodes[0])))
	c.advance(temptFor)
	l.stopped = true
	return r.finish(seed, s, 1, func() {})
}

// split cuts every link between some nodes and the rest, and returns the rest.
func (c *cluster) split(inside []*node) (outside []*node) {
	outside = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(inside, n) })
	for _, l := range slices.Concat(c.network.between(inside, outside), c.network.between(outside, inside)) {
		l.cut = true
	}
	return outside
}

// shuffledMembers returns a config's nodes in any order.
func (c *cluster) shuffledMembers(config shard.Config) (nodes []*node) {
	for _, i := range c.rng.Perm(len(config.Members)) {
		nodes = append(nodes, c.byID[config.Members[i].Node])
	}
	return nodes
}

// rollMembersBack lets the members commit without most of their followers, and brings one
// or two of them back with the disks that they had before.
func (c *cluster) rollMembersBack(config shard.Config) {
	members := c.shuffledMembers(config)
	old := members[:1+c.rng.IntN(len(members)-1)]
	c.split(append(members, pick(c.rng, c.nodes...)))
	// Old disks are caught with no witness at all. Otherwise the witnesses must catch them, even if their notes have gone back too.
	unwitnessed := c.chance(0.5)
	for _, n := range members {
		n.storeCut = unwitnessed
	}
	for _, n := range old {
		n.backUp()
	}
	backedUp, witnessed := c.now, witnessedWithin+2*c.delay(world.Regions[0], world.Regions[4])+time.Second/2
	if unwitnessed {
		witnessed = 0
	}
	c.advance(witnessed + c.upTo(2*time.Second))
	// The split may have stopped a shard for a while. The bound runs from the first commit that the old disks lack.
	c.await(time.Minute, time.Millisecond, func() bool {
		return !slices.ContainsFunc(c.truths, func(t *truth) bool {
			first := slices.IndexFunc(t.timeline, func(commit commit) bool { return commit.at > backedUp.add(inFlightFor) })
			return first >= 0 && c.now.sub(t.timeline[first].at) < witnessed
		})
	})
	for _, n := range members {
		pick(c.rng, n.kill, func() { n.cutPower(true) })()
		n.storeCut = false
	}
	c.network.healAll()
	for _, n := range old {
		if n.rollBack(false); !unwitnessed {
			n.rollNoteBack()
		}
		n.start()
	}
}

// rollAroundStops stops the members in order a few times, and saves one's disk at any moment. That one
// then comes back alone. It has no witnesses, so only the record of its stop says whether it may go on.
func (c *cluster) rollAroundStops(config shard.Config) {
	members := c.shuffledMembers(config)
	old := members[0]
	old.backUp()
	steps := []func(){
		func() { c.split(members) },
		func() { c.advance(c.upTo(2 * time.Second)) },
		func() {
			for _, n := range members {
				pick(c.rng, n.leave, n.leave, n.kill)()
			}
			c.advance(leaveWait + time.Second)
		},
	}
	for round := range 1 + c.rng.IntN(3) {
		if round > 0 {
			c.network.healAll()
			for _, n := range members {
				n.start()
			}
			c.advance(c.upTo(2 * time.Second))
		}
		for _, step := range steps {
			if step(); c.chance(0.3) {
				old.backUp()
			}
		}
	}
	c.network.healAll()
	old.rollBack(false)
	old.start()
}

// rollStoreBack lets one side of a partition change the sync sets, and then shows the
// store as it was before to the other side.
func (c *cluster) rollStoreBack(config shard.Config) {
	ahead := c.shuffledMembers(config)[:1+c.rng.IntN(len(config.Members)-1)]
	for range pick(c.rng, 0, 1, 1, c.rng.IntN(len(c.nodes))) {
		ahead = append(ahead, pick(c.rng, c.nodes...))
	}
	behind := c.split(ahead)
	for _, n := range behind {
		n.storeCut = true
	}
	c.advance(time.Second + c.upTo(5*time.Second))
	stopped := c.chance(0.5)
	for _, n := range c.nodes {
		if n.storeCut = !n.storeCut; stopped {
			n.cutPower(true)
		}
	}
	c.store.restart(func(history []shard.Config) int { return len(history) })
	for _, n := range behind {
		n.start()
	}
}
