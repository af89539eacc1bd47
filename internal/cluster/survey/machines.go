package survey

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Machines returns those that have answered a question from after a time.
func (s *Scout) Machines(since time.Time) map[shard.MachineID]bool {
	running := map[shard.MachineID]bool{}
	for _, seen := range s.nodes {
		if seen.machineAt.After(since) {
			running[seen.machine] = true
		}
	}
	return running
}

// examineMachines names the nodes that count as a host of their own, and share a machine with another.
func (s *Survey) examineMachines(f *findings) {
	hosts := map[shard.MachineID]string{}
	for _, node := range s.Layout.Nodes {
		status := s.Status[node.ID]
		if status == nil || status.Machine == "" {
			continue
		}
		if host, known := hosts[status.Machine]; !known {
			hosts[status.Machine] = node.Host
		} else if host != node.Host {
			f.add(finding{Warning, NeedsAttention, "it shares a machine with another host's nodes, so losing that machine could lose writes",
				"They stay separate hosts while their group has under three machines. Move nodes to more machines, or for a trial give each its own --host."}, node.ID)
		}
	}
}
