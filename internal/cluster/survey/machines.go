package survey

import (
	"fmt"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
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

const machinesAdvice = "Move nodes to more machines, or for a trial give each its own --host."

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
				machinesAdvice}, node.ID)
		}
	}
}

// examineHosts says what too few hosts mean for a shard's writes (S12).
func (s *Survey) examineHosts(f *findings, id shard.ID) {
	l, home := s.Layout, s.Layout.Homes[id]
	members := l.Hosts(shard.Nodes(s.Config(id).Members))
	if members == shard.MinSet && s.Writable(id) && !l.NeedsThreeDisks(id) {
		f.add(finding{Warning, SyncSetShort, "writes are confirmed on two disks, and would be lost with those two",
			"Start or replace the third host. A shard that four hosts have served waits for a third disk instead."}, "", id)
	}
	if members < shard.FullSet {
		if hosts := l.Hosts(l.Keepers(id)); hosts < min(shard.FullSet, len(l.Keepers(id))) {
			f.add(finding{Warning, SyncSetShort, fmt.Sprintf("all of its nodes are on %s, and a sync set needs three", count(hosts, "host")),
				"Containers on one machine are one host. " + machinesAdvice}, "", id)
		}
	}
	if home.Held.Disks == placement.Still && l.Hosts(l.Keepers(id)) == shard.FullSet {
		f.add(finding{Warning, NeedsAttention, "writes need three disks and only three hosts are left, so any failure stops them",
			`Add a host, or "cascade remove" a node that the group does without.`}, "", id)
	}
}
