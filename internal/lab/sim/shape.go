package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// shape is the size of a cluster. Zero fields mean one of each, and the default fan-out.
type shape struct {
	nodes, regions, shards, groups, fanout, syncSets int
	hosts                                            int // In each region. Zero gives each node its own.
	zones                                            int // In each region, whose hosts take them in turn.
	level                                            int // The feature level at the start. Zero means the newest.
	receiptBytes                                     int // See core.Options.
	localSync                                        bool
	homes                                            []shard.Region
}

// world is six regions with the round trips of regions.json.
var world = placement.Distances{
	Regions: []shard.Region{"us-east", "us-west", "eu-west", "eu-central", "ap-southeast", "ap-northeast"},
	RTT: [][]float64{
		{0, 62, 70, 90, 215, 150},
		{62, 0, 125, 145, 170, 100},
		{70, 125, 0, 24, 170, 205},
		{90, 145, 24, 0, 155, 225},
		{215, 170, 170, 155, 0, 70},
		{150, 100, 205, 225, 70, 0},
	},
}

// plan asks the production planner for a layout.
func (s shape) plan() (*placement.Layout, error) {
	nodes := make([]placement.Node, s.nodes)
	for i := range nodes {
		name := fmt.Sprint("n", i+1)
		region := world.Regions[i%min(max(s.regions, 1), len(world.Regions))]
		nodes[i] = placement.Node{ID: shard.NodeID(name), Region: region, Host: name, Addr: name}
		host := i / max(s.regions, 1)
		if s.hosts > 0 {
			host %= s.hosts
			nodes[i].Host = fmt.Sprint(region, host)
		}
		if s.zones > 0 {
			nodes[i].Zone = shard.Zone(fmt.Sprint("z", host%s.zones))
		}
	}
	layout, err := placement.Plan(placement.Spec{
		Shards: max(s.shards, 1), Nodes: s.nodes, Followers: s.nodes/max(s.groups, 1) - shard.FullSet,
		Fanout: s.fanout, SyncSets: s.syncSets, LocalSync: s.localSync, Distances: world, Homes: s.homes,
	}, nodes)
	if err != nil {
		return nil, err
	}
	level := cmp.Or(shard.Level(s.level), shard.NewestLevel)
	layout.Levels = shard.Levels{Level: level, Needs: level}
	rename(&layout)
	return &layout, nil
}

// rename calls the first shard's members a, b and c, with a as its primary, and
// the other nodes f1, f2 and so on in rank order.
func rename(layout *placement.Layout) {
	names := make(map[shard.NodeID]shard.NodeID)
	for i, id := range layout.Homes[0].Members {
		names[id] = shard.NodeID(rune('a' + i))
	}
	renamed := func(ids []shard.NodeID) (result []shard.NodeID) {
		for _, id := range ids {
			if names[id] == "" {
				names[id] = shard.NodeID(fmt.Sprint("f", len(names)-shard.FullSet+1))
			}
			result = append(result, names[id])
		}
		return result
	}
	for i := range layout.Groups {
		layout.Groups[i].Nodes = renamed(layout.Groups[i].Nodes)
	}
	for i := range layout.Homes {
		layout.Homes[i].Members = renamed(layout.Homes[i].Members)
	}
	for i := range layout.Nodes {
		layout.Nodes[i].ID = names[layout.Nodes[i].ID]
	}
	slices.SortFunc(layout.Nodes, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
}
