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
		s.nodes, s.shards, s.regions = 63, 86, len(world.Regions)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				measureHomes(b, s)
			}
		})
	}
}

func measureHomes(b *testing.B, s shape) {
	c, err := newCluster(1, s, nil)
	if err != nil {
		b.Fatal(err)
	}
	c.advance(4 * time.Second)
	var open []*write
	value := make([]byte, 200)
	for _, region := range world.Regions {
		k, first, last := c.newClient(region), shard.ID(0), shard.ID(s.shards-1)
		if home, err := c.layout.RegionHomes.Named(region); err == nil {
			first, last = home.Shards(s.shards)
		}
		k.every(time.Second/700, func() {
			w := c.newWrite(first+shard.ID(k.rng.IntN(int(last-first)+1)), shard.Op{Kind: shard.OpPut, Key: []byte("load"), Value: value})
			open = append(open, w)
			k.submit(w)
		})
	}
	c.advance(time.Second)
	before := c.network.frames
	open = nil
	var taken []time.Duration
	for range 2000 {
		c.advance(time.Millisecond)
		open = slices.DeleteFunc(open, func(w *write) bool {
			if w.done {
				taken = append(taken, c.now.sub(w.since))
			}
			return w.done
		})
	}
	slices.Sort(taken)
	b.ReportMetric(float64(c.network.frames-before)/2/float64(s.nodes), "frames/node/s")
	b.ReportMetric(taken[len(taken)/2].Seconds()*1000, "write-p50-ms")
}
