package survey

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// rate is a node's requests a second for one shard.
type rate struct{ reads, writes float64 }

// takeTraffic turns a node's totals into rates.
func (s *Scout) takeTraffic(seen *sighting, totals wire.Traffic) {
	if totals.Period < seen.traffic.Period {
		seen.traffic = wire.Traffic{} // It restarted.
	}
	period := totals.Period - seen.traffic.Period
	if period < minRatePeriod {
		return
	}
	seen.rates = map[shard.ID]rate{}
	add := func(t *wire.Traffic, weight float64) {
		for id, load := range t.Loads() {
			if r := seen.rates[id]; int(id) < len(s.sizes) {
				seen.rates[id] = rate{r.reads + weight*float64(load.Reads), r.writes + weight*float64(load.Writes)}
			}
		}
	}
	add(&totals, 1/period.Seconds())
	add(&seen.traffic, -1/period.Seconds())
	seen.traffic = totals
}

// regionReads is the reads a second that a group's nodes serve in one region.
type regionReads struct {
	byShard map[shard.ID]float64
	total   float64
	nodes   int // That share them: the followers, or all where there is none.
}

func (r regionReads) eachNode() float64 { return r.total / float64(max(r.nodes, 1)) }

// shardRates returns each shard's load, as if all of its group's nodes were as busy as those in the busiest region, which
// fill up first. A write costs every copy about as much as a read costs one. A group counts as having the mean number of nodes.
func (s *Scout) shardRates() []float64 {
	l, rates := s.layout, make([]float64, len(s.sizes))
	seated := map[shard.NodeID]bool{}
	for _, home := range l.Homes {
		for _, member := range home.Members {
			seated[member] = true
		}
	}
	groups := len(slices.DeleteFunc(slices.Clone(l.Groups), func(g placement.Group) bool { return len(g.Nodes) == 0 }))
	copies := float64(len(l.Nodes)) / float64(max(groups, 1))
	for _, group := range l.Groups {
		busiest := s.busiestRegion(group, seated)
		for id, reads := range busiest.byShard {
			rates[id] += copies * reads / float64(max(busiest.nodes, 1))
		}
	}
	for _, seen := range s.nodes {
		for id, r := range seen.rates {
			rates[id] += copies * max(r.writes, 0)
		}
	}
	return rates
}

// busiestRegion returns the reads of the region in which each of a group's followers serves most.
func (s *Scout) busiestRegion(group placement.Group, seated map[shard.NodeID]bool) (busiest regionReads) {
	regions := map[shard.Region][]shard.NodeID{}
	for _, node := range group.Nodes {
		regions[s.layout.RegionOf(node)] = append(regions[s.layout.RegionOf(node)], node)
	}
	for _, nodes := range regions {
		reads := regionReads{byShard: map[shard.ID]float64{}}
		for _, node := range nodes {
			if !seated[node] {
				reads.nodes++
			}
			for id, r := range s.sightingOf(node).rates {
				reads.byShard[id] += max(r.reads, 0)
				reads.total += max(r.reads, 0)
			}
		}
		if reads.nodes == 0 {
			reads.nodes = len(nodes)
		}
		if reads.eachNode() > busiest.eachNode() {
			busiest = reads
		}
	}
	return busiest
}
