package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// faultTime is how long a random run injects faults.
const faultTime = 15 * time.Second

// Summary says how much a run did.
type Summary struct {
	Simulated                            time.Duration
	Faults, Commits, Epochs, Generations int
	ChangesFed, Rebuilds                 int
	Events                               map[replica.EventKind]int
}

// Add adds another run's totals.
func (s *Summary) Add(other Summary) {
	s.Simulated += other.Simulated
	s.Faults += other.Faults
	s.Commits += other.Commits
	s.ChangesFed += other.ChangesFed
	s.Rebuilds += other.Rebuilds
	s.Epochs += other.Epochs
	s.Generations += other.Generations
	if s.Events == nil {
		s.Events = make(map[replica.EventKind]int)
	}
	for kind, count := range other.Events {
		s.Events[kind] += count
	}
}

// Random runs the cluster, the workload and the faults that a seed draws. It then
// ends the faults and requires a full recovery. trace may be nil.
func Random(seed Seed, trace io.Writer) (Summary, error) { return random(seed, trace) }

func random(seed Seed, trace io.Writer, moreClients ...func(*cluster) *client) (Summary, error) {
	s := randomShape(rand.New(rand.NewPCG(uint64(seed), 1)))
	s.level = firstLevel(seed)
	return randomOn(s, seed, trace, moreClients...)
}

func randomOn(s shape, seed Seed, trace io.Writer, moreClients ...func(*cluster) *client) (Summary, error) {
	c, err := newCluster(seed, s, trace)
	if err != nil {
		return Summary{}, fmt.Errorf("seed %d: %w", seed, err)
	}
	c.logf("shape: %+v", s)
	c.vary()
	c.chillReads()
	c.applyAside()
	c.raiseLevelWithin(faultTime)
	clients := c.randomClients()
	for _, start := range moreClients {
		clients = append(clients, start(c))
	}
	m := c.newMischief()
	c.advance(faultTime)
	m.stop()
	for _, k := range clients {
		k.stopped = true
	}
	c.endFaults(c.chance(0.3))
	c.settle()
	if c.chance(0.5) {
		c.outlast()
	}
	if c.err != nil {
		return Summary{}, fmt.Errorf("seed %d, %+v: %w", seed, s, c.err)
	}
	return c.summary(m.count), nil
}

func randomShape(rng *rand.Rand) shape {
	s := shape{
		nodes: pick(rng, 3, 3, 4, 4, 4, 5, 5, 6, 7, 9, 12, 20), regions: pick(rng, 1, 1, 1, 2, 3, 6),
		shards: pick(rng, 1, 1, 1, 2, 4), fanout: pick(rng, 1, 2, 2, 3, 8), syncSets: pick(rng, 1, 1, 2, 3),
	}
	s.groups = pick(rng, 1, 1, max(1, s.nodes/4))
	s.localSync = s.nodes/s.groups >= shard.FullSet*s.regions && rng.IntN(3) == 0
	return s
}

// vary draws the conditions that last for a whole run.
func (c *cluster) vary() {
	keep, flushes := pick(c.rng, keepAll, keepAll, 300, 20, 0), pick(c.rng, 0.1, 0.5, 1)
	for _, n := range c.nodes {
		n.disk.keep, n.disk.flushes = keep, flushes
	}
	c.store.watched = c.chance(0.5)
	c.snapshotTime = pick(c.rng, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second)
	c.snapshotFailures = pick(c.rng, 0, 0.3)
	c.network.weather = pick(c.rng, weather{}, weather{},
		weather{loss: 0.01, duplicates: 0.01, strays: 0.01, jitter: time.Millisecond, strayFor: 2 * time.Second})
}

func (c *cluster) randomClients() (clients []*client) {
	writeGap := pick(c.rng, 25*time.Millisecond, 100*time.Millisecond, 100*time.Millisecond, 2*time.Second)
	padding := pick(c.rng, 0, 0, 0, 0, 0, 0, 1000, 100<<10)
	for range 2 {
		k := c.newClient(pick(c.rng, c.nodes...).Region)
		k.padding, k.stragglers = padding, 0.03
		k.every(writeGap, k.writeAnything)
		k.every(3*time.Second, k.writeBurst)
		k.every(100*time.Millisecond, k.readAnything)
		k.every(time.Second, k.writeSeries)
		k.every(200*time.Millisecond, k.newFeed().next)
		clients = append(clients, k)
	}
	return clients
}

// mischief injects faults. Each run uses only some kinds, so that they pile up.
type mischief struct {
	cluster *cluster
	kinds   []fault
	count   int
	stopped bool
}

func (c *cluster) newMischief() *mischief {
	m := &mischief{cluster: c}
	for range 2 + c.rng.IntN(len(faults)/2) {
		m.kinds = append(m.kinds, pick(c.rng, faults...))
	}
	m.repeat(pick(c.rng, 200*time.Millisecond, 600*time.Millisecond, 2*time.Second))
	// The narrow windows are those just after a swap or a change of role.
	eagerness := pick(c.rng, 0, 0.05, 0.3) / float64(len(c.truths))
	c.onEvent = func(n *node) {
		if c.chance(eagerness) {
			c.after(c.upTo(pick(c.rng, time.Millisecond, 10*time.Millisecond, 200*time.Millisecond)), func() {
				m.strike(pick(c.rng, n, c.victim()))
			})
		}
	}
	return m
}

func (m *mischief) repeat(gap time.Duration) {
	c := m.cluster
	c.after(c.upTo(2*gap), func() {
		if !m.stopped {
			pick(c.rng, c.nodes...).backUp()
			m.strike(c.victim())
			m.repeat(gap)
		}
	})
}

func (m *mischief) strike(n *node) {
	c := m.cluster
	if m.stopped {
		return
	}
	m.count++
	if undo := pick(c.rng, m.kinds...)(c, n); undo != nil {
		c.after(c.upTo(pick(c.rng, 20*time.Millisecond, time.Second, 3*time.Second, 8*time.Second)), func() {
			if !m.stopped {
				undo()
			}
		})
	}
}

func (m *mischief) stop() { m.stopped, m.cluster.onEvent = true, nil }

// endFaults mends everything. With spareOne, a node that is down may stay down,
// if no shard depends on its disk.
func (c *cluster) endFaults(spareOne bool) {
	c.logf("faults end")
	c.mended = true
	c.network.healAll()
	c.store.heal()
	c.snapshotFailures, c.snapshotTime = 0, min(c.snapshotTime, 300*time.Millisecond)
	for _, n := range c.nodes {
		if n.resume(); n.disk.failing || n.process != nil && n.process.leaving {
			n.kill()
		}
		n.storeCut, n.disk.backlogged, n.disk.syncTime = false, false, usualSyncTime
		n.storeDeaf, n.starvedFor = false, 0
		if n.process == nil && spareOne && !c.dependsOn(n) {
			spareOne = false
			continue
		}
		n.start()
	}
}

// dependsOn reports that S9 or S12 may make a shard wait for a node. Until an operator's
// generation has a commit, its second member can neither take over nor be counted.
func (c *cluster) dependsOn(n *node) bool {
	return c.leavesOneRegion(func(other *node) bool { return other == n }) || slices.ContainsFunc(c.truths, func(t *truth) bool {
		return slices.Equal(c.survivors(t.id), []*node{n}) || t.awaitsPromotedCommit()
	})
}

func (c *cluster) summary(faults int) Summary {
	s := Summary{Simulated: time.Duration(c.now), Faults: faults, ChangesFed: c.changesFed, Events: make(map[replica.EventKind]int)}
	for _, t := range c.truths {
		config := c.store.config(t.id)
		s.Commits += len(t.timeline)
		s.Epochs += len(c.store.history[t.id])
		s.Generations += int(config.Generation)
	}
	for _, e := range c.events {
		s.Events[e.Kind]++
	}
	return s
}
