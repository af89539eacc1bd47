package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// BenchmarkHomes gives 63 nodes six homes in one group or in several, under 4,200 writes a second. See journal/homes.md.
func BenchmarkHomes(b *testing.B) {
	all := []shard.Region{placement.AllRegions}
	for name, s := range map[string]shape{
		"none": {groups: 1}, "1group": {groups: 1, homes: all}, "2groups": {groups: 2, homes: all}, "3groups": {groups: 3, homes: all}, "6groups": {groups: 6, homes: all},
	} {
		s.nodes, s.shards, s.regions, s.hosts = 63, 86, len(world.Regions), 4
		for processors, cores := range map[string]float64{"free": 0, "scant": 0.5} {
			b.Run(name+"/"+processors, func(b *testing.B) {
				for b.Loop() {
					measureHomes(b, s, cores)
				}
			})
		}
	}
}

// writeFromHomes has each region write once in every gap, to its home if it has one. It returns each region's median.
func writeFromHomes(c *cluster, gap, length time.Duration) map[shard.Region]time.Duration {
	open, taken := map[*write]shard.Region{}, map[shard.Region][]time.Duration{}
	value, shards := make([]byte, 200), c.layout.Shards()
	for _, region := range world.Regions {
		k, first, last := c.newClient(region), shard.ID(0), shard.ID(shards-1)
		defer func() { k.stopped = true }()
		if home, err := c.layout.RegionHomes.Named(region); err == nil {
			first, last = home.Shards(shards)
		}
		k.every(gap, func() {
			w := c.newWrite(first+shard.ID(k.rng.IntN(int(last-first)+1)), shard.Op{Kind: shard.OpPut, Key: []byte("load"), Value: value})
			open[w] = region
			k.submit(w)
		})
	}
	const step = 250 * time.Microsecond
	for range length / step {
		c.advance(step)
		for w, region := range open {
			if w.done {
				taken[region] = append(taken[region], c.now.sub(w.since))
				delete(open, w)
			}
		}
	}
	medians := map[shard.Region]time.Duration{}
	for region, all := range taken {
		slices.Sort(all)
		medians[region] = all[len(all)/2]
	}
	return medians
}

func settled(t testing.TB, s shape) *cluster {
	c, err := newCluster(1, s, nil)
	if err != nil {
		t.Fatal(err)
	}
	c.advance(4 * time.Second)
	return c
}

// measureHomes gives each machine so many cores. With none, work takes no time.
func measureHomes(b *testing.B, s shape, cores float64) {
	const length = 2 * time.Second
	c := settled(b, s)
	if cores > 0 {
		c.limitProcessors(cores)
	}
	before := c.network.frames
	for region, median := range writeFromHomes(c, time.Second/700, length) {
		b.ReportMetric(median.Seconds()*1000, string(region)+"-ms")
	}
	b.ReportMetric(float64(c.network.frames-before)/length.Seconds()/float64(s.nodes), "frames/node/s")
}

func TestAWriteAtHomeCrossesBetweenRegionsOnce(t *testing.T) {
	t.Parallel()
	c := settled(t, shape{nodes: 18, shards: 6, regions: len(world.Regions), homes: []shard.Region{placement.AllRegions}})
	medians := writeFromHomes(c, 20*time.Millisecond, time.Second)
	for i, region := range world.Regions {
		trips := slices.Sorted(slices.Values(world.RTT[i]))
		if ms := medians[region].Seconds() * 1000; ms < trips[1]*0.9 || ms >= trips[1]*2 || c.err != nil {
			t.Errorf("the median from %s is %.1f ms, with round trips of %v: %v", region, ms, trips, c.err)
		}
	}
}

func TestAHeadSendsTheEntriesOfSixHomesInOneStream(t *testing.T) {
	t.Parallel()
	const writesEach = 100
	c := settled(t, shape{nodes: 36, shards: 6, regions: len(world.Regions), homes: []shard.Region{placement.AllRegions}})
	leaf := c.byID[c.layout.Neighbours(0, c.nodes[0].ID)[2]]
	before := leaf.process.core.Heard().Frames
	writeFromHomes(c, time.Second/writesEach, time.Second)
	if frames := leaf.process.core.Heard().Frames - before; frames > 4*writesEach || c.err != nil {
		t.Errorf("a leaf got %d frames for %d writes: %v", frames, len(world.Regions)*writesEach, c.err)
	}
	c.advance(250 * time.Millisecond) // For the last commit, and the longest way from there.
	for _, truth := range c.truths {
		if got, want := leaf.status(truth.id).Committed, c.byID[c.store.config(truth.id).Primary().Node].status(truth.id).Committed; got != want {
			t.Errorf("the leaf has shard %d up to %v, and not %v", truth.id, got, want)
		}
	}
}

func TestInOneRegionABusyPrimaryWaitsForNoTimer(t *testing.T) {
	t.Parallel()
	median := func(gap time.Duration) time.Duration {
		return writeFromHomes(settled(t, shape{nodes: 5, shards: 4, regions: 1}), gap, time.Second)[world.Regions[0]]
	}
	if idle, busy := median(50*time.Millisecond), median(time.Millisecond); busy > idle+time.Millisecond {
		t.Errorf("a write takes %v on an idle primary, and %v on a busy one", idle, busy)
	}
}
