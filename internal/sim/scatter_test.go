package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func BenchmarkScattered(b *testing.B) {
	for _, s := range []shape{{nodes: 63, shards: 86, groups: 1}, {nodes: 630, shards: 860, groups: 10}} {
		s.regions, s.scattered = len(world.Regions), true
		b.Run(fmt.Sprint(s.nodes, "nodes"), func(b *testing.B) {
			for b.Loop() {
				measureFleet(b, s)
			}
		})
	}
}

// BenchmarkBalance counts, from the layout alone, what skew and failures do at Murmur's size.
func BenchmarkBalance(b *testing.B) {
	for _, scattered := range []bool{false, true} {
		layout, err := shape{nodes: 3000, shards: 4096, groups: 47, regions: 6, scattered: scattered}.plan()
		if err != nil {
			b.Fatal(err)
		}
		rng := rand.New(rand.NewPCG(3, 4))
		peak := func(weights []float64) float64 {
			load, total := map[shard.NodeID]float64{}, 0.0
			for id, w := range weights {
				for _, n := range layout.Holders(shard.ID(id)) {
					load[n] += w / float64(len(layout.Holders(shard.ID(id))))
				}
				total += w
			}
			most := 0.0
			for _, l := range load {
				most = max(most, l)
			}
			return most * 3000 / total
		}
		even, zipf := slices.Repeat([]float64{1}, 4096), make([]float64, 4096)
		for rank := range 4_700_000 {
			zipf[rng.IntN(4096)] += math.Pow(float64(rank+1), -0.99)
		}
		hot := slices.Clone(even)
		hot[7] += 4096 * 0.05 / 0.95
		var lost, stalled, touched float64
		const trials = 2000
		for range trials {
			dead := map[shard.NodeID]bool{}
			for _, i := range rng.Perm(3000)[:150] {
				dead[layout.Nodes[i].ID] = true
			}
			whole := 0.0
			for _, home := range layout.Homes {
				if dead[home.Members[0]] {
					stalled++
				}
				if dead[home.Members[0]] && dead[home.Members[1]] && dead[home.Members[2]] {
					whole++
				}
			}
			lost += whole
			touched += min(whole, 1)
		}
		fmt.Printf("scattered %v: busiest node even %.2f, zipf %.2f, hot %.2f; 5%% down: primaries %.0f, whole sets %.2f, any %.3f\n",
			scattered, peak(even), peak(zipf), peak(hot), stalled/trials, lost/trials, touched/trials)
	}
}
