package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

var (
	sliceHiccup = flag.Duration("slice.hiccup", 200*time.Millisecond, "the longest that a machine stands still in TestTimeline")
	sliceCores  = flag.Float64("slice.cores", usualCores, "the cores of a machine in TestTimeline, whose load is in proportion")
)

const (
	// The store's leader is in eu-west, and a majority of five members in five regions is 70 ms from there, or 125 without us-east.
	leaderRegion              = 2
	quorumTrip, cutQuorumTrip = 70 * time.Millisecond, 125 * time.Millisecond

	hiccupEvery = 2 * time.Second
	longLoss    = 0.001
	// In settleFor the nodes get used to the hiccups, and use every connection that they keep open.
	settleFor   = 11 * time.Second
	sampleEvery = 5 * time.Millisecond
	lagSampled  = 0.1
)

// timeline is what follows one machine's or one region's fault.
type timeline struct {
	*slice
	steps      []string
	answeredAt map[shardFrom]moment
	gap        time.Duration // The longest in which a region waited for a shard, as the load generator counts it.
	lags       []time.Duration
}

type shardFrom struct {
	region shard.Region
	shard  shard.ID
}

// TestTimeline prints when each step of a failover ends, on machines and links as uneven as real ones.
func TestTimeline(t *testing.T) {
	if *sliceFault == "" {
		t.Skip("needs -slice.fault")
	}
	x := newTimeline(t, *sliceShards, *sliceHiccup)
	x.run(*sliceFault, *sliceCores, min(*sliceFor, 15*time.Second))
	s := x.slice
	if *sliceEvents {
		s.printEvents()
	}
	x.lags = append(x.lags, 0)
	slices.Sort(x.lags)
	worst := int(sliceWrites * (1 - x.withheld) * lagSampled * 25 / 100) // The p99 of 25 s, of which the rest is calm.
	fmt.Println("RESULT", *sliceFault, x.steps, "gap", x.gap.Milliseconds(), "lag", x.lags[max(0, len(x.lags)-worst)].Milliseconds(), "epoch", s.store.config(0).Epoch)
	if s.err != nil {
		t.Fatal(s.err)
	}
}

// The primary's machine is 90% busy in calm, so all of a failover's work adds to its length.
func TestS10BusyMembersOfALargeGroupFailOverInOneSwap(t *testing.T) {
	for _, fault := range []string{"primary", "secondary"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			x := newTimeline(t, 86, 0)
			x.run(fault, 0.15, 2*time.Second)
			if x.err != nil || x.sets() != 1 || x.writable() < 100 || x.store.config(0).Epoch != 2 || x.now.sub(x.confirmedAt) > time.Second {
				t.Errorf("after 2 s and the steps %v, %d%% of the shards take writes, in %d sync sets and the epoch %d: %v",
					x.steps, x.writable(), x.sets(), x.store.config(0).Epoch, x.err)
			}
			if whole := x.store.config(0); len(whole.Members) != shard.FullSet {
				t.Errorf("the sync set is %v", whole)
			}
			x.advance(2 * time.Second) // A gap is counted when the write that ends it is answered.
			if gap := max(x.gap, x.now.sub(x.confirmedAt)); x.err != nil || gap > 2*time.Second || x.sets() != 1 || x.writable() < 100 || x.store.config(0).Epoch != 2 {
				t.Errorf("the gap was %v, with the steps %v, and left %d sync sets and the epoch %d: %v", gap, x.steps, x.sets(), x.store.config(0).Epoch, x.err)
			}
		})
	}
}

// newTimeline returns a group of 63 nodes that has settled. A lane that it has not used meanwhile must be dialled.
func newTimeline(t *testing.T, shards int, hiccup time.Duration) *timeline {
	s := newSlice(t, Seed(max(*seedFlag, 1)), shape{nodes: 63, shards: shards, hosts: 4})
	s.store.region, s.store.swapTime = leaderRegion, quorumTrip
	for _, m := range s.machines {
		m.hiccup(hiccup)
	}
	for _, l := range slices.Concat(s.network.links...) {
		if l.from.Region != l.to.Region {
			l.loses = longLoss
		}
	}
	began := s.now
	s.withheld = 1
	s.advance(settleFor)
	s.network.dialsFrom = began
	return &timeline{slice: s, answeredAt: map[shardFrom]moment{}}
}

// run leaves each machine some cores, and a load in proportion. It then injects a fault, and watches for a time.
func (x *timeline) run(fault string, cores float64, watch time.Duration) {
	for _, m := range x.machines {
		m.cores = cores
	}
	x.withheld, x.onConfirmed = 1-cores/usualCores, x.confirm
	x.oldReceipts = int(float64(x.oldReceipts) * (1 - x.withheld))
	x.advance(time.Second / 2)
	x.inject(fault, cores)
	if fault == "region" {
		x.store.swapTime = cutQuorumTrip
	}
	x.watchSteps()
	x.advance(watch)
	x.gap = max(x.gap, x.now.sub(x.confirmedAt))
}

// hiccup stops a machine now and then, as a busy hypervisor does.
func (m *machine) hiccup(longest time.Duration) {
	m.cluster.after(m.upTo(2*hiccupEvery), func() {
		m.freeAt = max(m.freeAt, m.cluster.now).add(time.Duration(math.Pow(m.rng.Float64(), 2) * float64(longest)))
		m.hiccup(longest)
	})
}

func (x *timeline) watchSteps() {
	epoch, swapped := x.store.config(0).Epoch, false
	x.onEvent = func(n *node) { swapped = swapped || n.process != nil && n.process.swaps.pending[0] != nil }
	x.when("intent", func() bool {
		return slices.ContainsFunc(x.nodes, func(n *node) bool { return n.disk.intents[0].Epoch == epoch && n.disk.intents[0].Nodes != nil })
	})
	x.when("swap", func() bool { return swapped })
	x.when("whole", func() bool {
		config := x.store.config(0)
		status := x.byID[config.Primary().Node].status(0)
		members := status.Config.Members
		return status.Config.Epoch > epoch && len(members) == shard.FullSet && !slices.ContainsFunc(members, x.ended)
	})
}

// ended reports that a run is over.
func (x *timeline) ended(m shard.Member) bool {
	p := x.byID[m.Node].process
	return p == nil || p.core.Self() != m
}

func (x *timeline) when(step string, done func() bool) {
	if done() {
		x.steps = append(x.steps, fmt.Sprint(step, " ", x.now.sub(x.faultAt).Milliseconds()))
	} else {
		x.after(sampleEvery, func() { x.when(step, done) })
	}
}

func (x *timeline) confirm(f *forwarder, w *write, position shard.Position) {
	key, oldest := shardFrom{f.node.Region, w.shard}, w.since
	if l := f.lines[w.shard]; l != nil {
		for open := range l.sent {
			oldest = min(oldest, open.since)
		}
	}
	x.gap, x.answeredAt[key] = max(x.gap, x.now.sub(max(x.answeredAt[key], oldest))), x.now
	primary, follower := x.byID[x.store.config(w.shard).Primary().Node], pick(x.rng, x.nodes...)
	if f.node.Region == primary.Region && x.chance(lagSampled*float64(len(world.Regions))) {
		x.awaitCopy(follower, w.shard, position, x.now.add(x.delay(primary.Region, follower.Region)))
	}
}

// awaitCopy records how much later than due a node that the fault has spared shows a position.
func (x *timeline) awaitCopy(n *node, id shard.ID, position shard.Position, due moment) {
	switch p := n.process; {
	case p == nil || p.paused || n.storeCut:
	case p.published[id].applied >= position:
		x.lags = append(x.lags, x.now.sub(due))
	default:
		x.after(sampleEvery, func() { x.awaitCopy(n, id, position, due) })
	}
}
