package control

import (
	"maps"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func machinesOf(known map[shard.NodeID]registration) map[shard.NodeID]shard.MachineID {
	of := map[shard.NodeID]shard.MachineID{}
	for id, r := range known {
		if r.Machine != "" {
			of[id] = r.Machine
		}
	}
	return of
}

// settleHosts gives the nodes of each machine one host. An answer from before a node told
// of a new machine does not show that the old one still runs, so the scout's count starts again.
func (s *steward) settleHosts(nodes []placement.Node, known map[shard.NodeID]registration) []placement.Node {
	if of := machinesOf(known); !maps.Equal(of, s.machines) {
		s.machines, s.machinesSince = of, time.Now()
	}
	return s.layout.SettleHosts(nodes, placement.Machines{Of: s.machines, Running: s.scout.Machines(s.machinesSince)})
}

func (c *Client) registration(node placement.Node, boot shard.BootID) registration {
	return registration{Node: node, Boot: boot, Machine: c.options.Machine, Supports: shard.NewestLevel, Levels: *c.levels.Load()}
}
