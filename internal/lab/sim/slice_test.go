package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/credit"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

var (
	sliceFault  = flag.String("slice.fault", "", "run the slice on finite processors, with this fault: none, blackout, region, primary or secondary")
	sliceShards = flag.Int("slice.shards", 86, "its shards")
	sliceCrowd  = flag.Float64("slice.crowd", 0.15, "the cores that are left on a machine after a blackout")
	sliceFor    = flag.Duration("slice.for", time.Minute, "the longest to watch after the fault")
	sliceSwap   = flag.Duration("slice.swap", 250*time.Millisecond, "what a swap takes in the control store")
	sliceEvents = flag.Bool("slice.events", false, "print the changes of sync sets")
)

const (
	usualCores = 0.85
	// A group is at rest once it has served for restAfter.
	restAfter = 10 * time.Second
)

// slice is a group on finite processors in six regions, its load, and what that has seen.
type slice struct {
	*cluster
	issuers     map[*process]*credit.Issuer
	withheld    float64 // The share of their writes that its clients do not send.
	confirmed   int
	confirmedAt moment
	gap         time.Duration // The longest without a confirmed write.
	faultAt     moment
	stopped     bool   // Most shards have been without a primary that takes writes,
	writableAt  moment // and since then nearly all had one.
	firstEvent  int    // After the fault.
	lastEvent   int    // Before this second.
	heard       map[*process]map[string]uint64
	onConfirmed func(*forwarder, *write, shard.Position) // May be nil.
}

// TestSlice prints a timeline of 63 nodes on 24 machines. It takes minutes, so it runs only with -slice.fault.
func TestSlice(t *testing.T) {
	if *sliceFault == "" {
		t.Skip("needs -slice.fault")
	}
	s := newSlice(t, Seed(max(*seedFlag, 1)), shape{nodes: 63, shards: *sliceShards, hosts: 4})
	s.store.swapTime = *sliceSwap
	fmt.Println(" -1", s.second())
	s.inject(*sliceFault, *sliceCrowd)
	result := s.watch(*sliceFor, func(i int, x second) { fmt.Printf("%3d %v\n", i, x) })
	if *sliceEvents {
		s.printEvents()
	}
	if fmt.Printf("RESULT %+v\n", result); s.err != nil {
		t.Fatal(s.err)
	}
}

func newSlice(t *testing.T, seed Seed, size shape) *slice {
	size.regions = len(world.Regions)
	c, err := newCluster(seed, size, traceOutput(t))
	if err != nil {
		t.Fatal(err)
	}
	c.store.forgotten = map[shard.ID]shard.Config{}
	for _, n := range c.nodes {
		n.disk.syncTime = 2 * time.Millisecond
		for _, t := range c.truths {
			n.process.input(func() { n.process.core.Adopt(c.store.config(t.id)) })
		}
	}
	c.advance(warmUp)
	c.limitProcessors(usualCores)
	c.oldReceipts = sliceWrites * int(shard.RequestMemory/1000) / size.shards
	s := &slice{cluster: c, heard: map[*process]map[string]uint64{}}
	for _, region := range world.Regions {
		s.forward(region)
	}
	s.askForRounds()
	s.second()
	return s
}

func (s *slice) inject(fault string, crowd float64) {
	s.gap, s.faultAt, s.firstEvent = 0, s.now, len(s.events)
	members := s.store.config(0).Members
	for _, n := range s.nodes {
		switch {
		case fault == "secondary" && s.layout.SameHost(n.ID, members[1].Node):
			n.pause()
			s.after(8*time.Second, n.resume)
		case fault == "primary" && s.layout.SameHost(n.ID, members[0].Node):
			n.cutPower(false)
			s.after(7*time.Second, n.start)
		case fault == "region" && s.layout.RegionOf(members[0].Node) == n.Region:
			n.storeCut = true
			for _, other := range s.nodes {
				if other.Region != n.Region {
					s.network.link(n, other).hold()
					s.network.link(other, n).hold()
				}
			}
		case fault == "blackout":
			if p := n.process; p != nil {
				n.disk.seats = p.core.Seats() // A real node saves them soon after each change.
			}
			n.cutPower(false)
			s.after(4*time.Second+s.upTo(2500*time.Millisecond), n.start)
		}
	}
	if fault != "blackout" {
		return
	}
	s.store.down = true
	s.after(5*time.Second, func() {
		s.store.down = false
		s.store.restart(func([]shard.Config) int { return 0 })
		s.store.keepVisiting()
	})
	for _, m := range s.machines {
		s.after(5*time.Second+s.upTo(time.Second), func() { m.cores = crowd * (0.75 + m.rng.Float64()/2) })
	}
}

// aftermath is how a group got over a fault. Times count from that, and are -1 for never.
type aftermath struct {
	serves, writes       float64 // Seconds until 99% of the copies serve for good, and until as many shards first take writes.
	gap                  float64
	confirmed            int // Percent of the writes, in the last seconds.
	sets, mostSets       int
	takeovers, evictions float64 // For each shard.
	reattaches           float64 // For each copy.
}

// watch runs until the group is at rest.
func (s *slice) watch(limit time.Duration, each func(int, second)) (a aftermath) {
	var writes []int
	a.serves, a.writes = 0, -1
	for i := 0; s.err == nil && s.now.sub(s.faultAt) < limit; i++ {
		x, passed := s.second(), float64(i+1)
		if each(i, x); x.lastUnserved != 0 {
			a.serves = x.lastUnserved.sub(s.faultAt).Round(100 * time.Millisecond).Seconds()
		}
		if a.writes < 0 && s.writableAt != 0 {
			a.writes = s.writableAt.sub(s.faultAt).Round(100 * time.Millisecond).Seconds()
		}
		writes, a.sets, a.mostSets = append(writes, x.writes), x.sets, max(a.mostSets, x.sets)
		if passed >= max(a.serves, a.writes)+restAfter.Seconds() && a.writes > 0 {
			break
		}
	}
	if s.now.sub(s.faultAt).Seconds()-a.serves < restAfter.Seconds()/2 {
		a.serves = -1
	}
	last := writes[max(0, len(writes)-5):]
	for _, count := range last {
		a.confirmed += count
	}
	events, shards := s.count(s.firstEvent), len(s.truths)
	each100 := func(kind replica.EventKind, of int) float64 { return float64(100*events[kind]/of) / 100 }
	a.confirmed, a.gap = 100*a.confirmed/len(last)/sliceWrites, s.gap.Round(10*time.Millisecond).Seconds()
	a.takeovers, a.evictions, a.reattaches = each100(replica.TookOver, shards), each100(replica.Evicted, shards), each100(replica.Reattached, shards*len(s.nodes))
	return a
}

// second is what happened in one.
type second struct {
	lastUnserved  moment
	serving       int // Percent of the running copies.
	writes, sets  int
	busy, busiest int // Percent of the time.
	host          string
	events        map[replica.EventKind]int
	heard         map[string]uint64
}

func (x second) String() string {
	text := fmt.Sprintf("serving=%3d%% writes=%5d sets=%2d busy=%3d%% %s=%d%% takeovers=%d evictions=%d reattaches=%d",
		x.serving, x.writes, x.sets, x.busy, x.host, x.busiest, x.events[replica.TookOver], x.events[replica.Evicted], x.events[replica.Reattached])
	kinds := slices.Sorted(maps.Keys(x.heard))
	slices.SortStableFunc(kinds, func(a, b string) int { return cmp.Compare(x.heard[b], x.heard[a]) })
	for _, kind := range kinds[:min(len(kinds), 8)] {
		text += fmt.Sprintf(" %s=%d", kind, x.heard[kind])
	}
	return text
}

func (s *slice) second() (x second) {
	for range 10 {
		if s.advance(time.Second / 10); s.serving() < 99 {
			x.lastUnserved = s.now
		}
		if writable := s.writable(); writable < 50 {
			s.stopped = true
		} else if writable >= 99 && s.stopped && s.writableAt == 0 {
			s.writableAt = s.now
		}
	}
	x.serving, x.sets, x.events, x.heard = s.serving(), s.sets(), s.count(s.lastEvent), map[string]uint64{}
	x.writes, s.confirmed, s.lastEvent = s.confirmed, 0, len(s.events)
	for _, n := range s.nodes {
		if busy := int(n.machine.worked / (time.Second / 100)); busy > x.busiest {
			x.busiest, x.host = busy, n.Host
		}
		x.busy, n.machine.worked = x.busy+int(n.machine.worked/(time.Second/100)), 0
		if p := n.process; p != nil {
			tally := p.core.Heard()
			now := maps.Collect(tally.Kinds())
			now["frames"] = tally.Frames
			for kind, count := range now {
				x.heard[kind] += count - s.heard[p][kind]
			}
			s.heard[p] = now
		}
	}
	x.busy /= len(s.machines)
	return x
}

func (s *slice) serving() int {
	copies, serving := 0, 0
	for _, n := range s.nodes {
		for id := 0; id < len(s.truths) && n.process != nil && !n.process.paused; id++ {
			if copies++; n.process.age(shard.ID(id)) <= shard.MaxAge {
				serving++
			}
		}
	}
	return 100 * serving / max(copies, 1)
}

func (s *slice) writable() int {
	count := 0
	for _, t := range s.truths {
		if p := s.byID[s.store.config(t.id).Primary().Node].process; p != nil {
			if status, _ := p.core.Copy(t.id); status.Writable {
				count++
			}
		}
	}
	return 100 * count / len(s.truths)
}

// sets counts the sync sets.
func (c *cluster) sets() int {
	sets := map[string]bool{}
	for _, t := range c.truths {
		nodes := shard.Nodes(c.store.config(t.id).Members)
		slices.Sort(nodes[1:])
		sets[fmt.Sprint(nodes)] = true
	}
	return len(sets)
}

func (s *slice) count(from int) map[replica.EventKind]int {
	counts := map[replica.EventKind]int{}
	for _, e := range s.events[from:] {
		counts[e.Kind]++
	}
	return counts
}

func (s *slice) printEvents() {
	counts, order := map[string]int{}, []string{}
	for _, e := range s.events[s.firstEvent:] {
		line := fmt.Sprintf("%5.1f %s(%s) %s %s %s", e.at.sub(s.faultAt).Seconds(), e.node.ID, e.node.Host, e.Kind, e.Peer, e.Reason)
		if e.Kind == replica.Reattached {
			line = fmt.Sprintf("      %s, far=%v", e.Reason, s.byID[e.Peer].Region != e.node.Region)
		}
		if counts[line]++; counts[line] == 1 && e.Kind != replica.SteppedDown {
			order = append(order, line)
		}
	}
	for _, line := range order {
		fmt.Println("EVENT", strings.TrimRight(line, " "), "x", counts[line])
	}
}

func TestAGroupOnFiniteProcessorsGetsOverAPowerLoss(t *testing.T) {
	t.Parallel()
	s := newSlice(t, Seed(max(*seedFlag, 1)), shape{nodes: 18, shards: 8, hosts: 3})
	s.inject("blackout", usualCores)
	result := s.watch(30*time.Second, func(int, second) {})
	if s.err != nil || result.serves < 0 || result.serves > 15 || result.confirmed < 95 {
		t.Fatalf("%+v: %v", result, s.err)
	}
}
