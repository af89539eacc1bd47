package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// BenchmarkFleet runs fleets of up to Murmur's size at its rate of writes, and then
// kills the node that leads most shards. The largest needs 19 GB.
func BenchmarkFleet(b *testing.B) {
	for _, s := range []shape{{nodes: 63, shards: 86, groups: 1}, {nodes: 630, shards: 860, groups: 10}, {nodes: 3000, shards: 4096, groups: 47}} {
		s.regions = len(world.Regions)
		b.Run(fmt.Sprint(s.nodes, "nodes"), func(b *testing.B) {
			for b.Loop() {
				measureFleet(b, s)
			}
		})
	}
}

func measureFleet(b *testing.B, s shape) {
	c, err := newCluster(1, s, nil)
	if err != nil {
		b.Fatal(err)
	}
	for _, n := range c.nodes {
		n.onlyShards = c.layout.ShardsOf(n.ID)
	}
	c.advance(4 * time.Second)
	framesPerNode := func(d time.Duration) float64 {
		before := c.network.frames
		c.advance(d)
		return float64(c.network.frames-before) / d.Seconds() / float64(s.nodes)
	}
	b.ReportMetric(framesPerNode(time.Second), "idle-frames/node/s")

	const shardGap = time.Second / 49
	k, value := c.newClient(world.Regions[0]), make([]byte, 200)
	put := func(id shard.ID) *write {
		w := c.newWrite(id, shard.Op{Kind: shard.OpPut, Key: []byte("load"), Value: value})
		k.submit(w)
		return w
	}
	for _, t := range c.truths {
		k.every(shardGap, func() { put(t.id) })
	}
	c.advance(500 * time.Millisecond)
	b.ReportMetric(framesPerNode(200*time.Millisecond), "busy-frames/node/s")
	k.stopped = true
	c.advance(time.Second)
	peers := 0
	for _, row := range c.network.links {
		peers += len(slices.DeleteFunc(slices.Clone(row), func(l *link) bool { return !l.used }))
	}
	b.ReportMetric(float64(peers)/float64(s.nodes), "peers/node")

	victim, led := busiestPrimary(c)
	c.byID[victim].kill()
	killed := c.now
	var writes []*write
	for _, id := range led {
		writes = append(writes, put(id))
	}
	if !c.await(10*time.Second, 10*time.Millisecond, func() bool { return !slices.ContainsFunc(writes, func(w *write) bool { return !w.done }) }) {
		b.Fatalf("the shards of %s took no write: %v", victim, c.err)
	}
	b.ReportMetric(float64(len(led)), "shards-hit")
	b.ReportMetric(c.now.sub(killed).Seconds()*1000, "ms-to-write")
}

func busiestPrimary(c *cluster) (busiest shard.NodeID, its []shard.ID) {
	led := map[shard.NodeID][]shard.ID{}
	for _, t := range c.truths {
		node := c.store.config(t.id).Primary().Node
		if led[node] = append(led[node], t.id); len(led[node]) > len(its) {
			busiest, its = node, led[node]
		}
	}
	return busiest, its
}
