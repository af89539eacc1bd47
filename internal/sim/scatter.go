package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
)

// scatter gives every shard a group of its own, drawn at random, with as many nodes
// in each region as before. The planner still chooses its members and ranks.
func scatter(layout *placement.Layout) error {
	rng, size, regions := rand.New(rand.NewPCG(1, 2)), len(layout.Groups[0].Nodes), len(world.Regions)
	layout.Groups = nil
	for id := range layout.Homes {
		var drawn []placement.Node
		inRegion := make([]int, regions)
		for _, i := range rng.Perm(len(layout.Nodes)) {
			r := slices.Index(world.Regions, layout.Nodes[i].Region)
			if inRegion[r] < (size+(r+id)%regions)/regions {
				drawn, inRegion[r] = append(drawn, layout.Nodes[i]), inRegion[r]+1
			}
		}
		// The planner orders a group by host and starts in the first region, so both are disguised.
		turned := placement.Distances{}
		for r := range regions {
			row := world.RTT[(r+id)%regions]
			turned.Regions = append(turned.Regions, world.Regions[(r+id)%regions])
			turned.RTT = append(turned.RTT, slices.Concat(row[id%regions:], row[:id%regions]))
		}
		for i := range drawn {
			drawn[i].Host = string(rune('0' + i))
		}
		one, err := placement.Plan(placement.Spec{Shards: 1, Nodes: len(drawn), Followers: len(drawn) - 3, Distances: turned}, drawn)
		if err != nil {
			return err
		}
		layout.Homes[id] = placement.Home{Group: id, Members: one.Homes[0].Members}
		layout.Groups = append(layout.Groups, one.Groups[0])
	}
	return nil
}
