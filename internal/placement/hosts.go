package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A node without --host calls its host by the host name, and each container has its own. So the node
// also tells its machine, and the layout gives all nodes of a machine one host (S12).

// Machines is what the planner knows of where the nodes run.
type Machines struct {
	// Of has the machine that each node told at its last start, if it told one.
	Of map[shard.NodeID]shard.MachineID
	// Running has the machines that have answered since Of last changed.
	Running map[shard.MachineID]bool
}

// SettleHosts returns the registered nodes, each with the host that it should have in the next layout.
// The layout is empty for a new cluster.
func (l *Layout) SettleHosts(registered []Node, machines Machines) []Node {
	if len(machines.Of) == 0 {
		return registered
	}
	names := l.joinHosts(registered, machines)
	chosen := l.chooseNames(registered, names)
	settled := slices.Clone(registered)
	for i, n := range registered {
		settled[i].Host = chosen[names.first(n.Host)]
	}
	return settled
}

// OnOneMachine returns the nodes of the groups whose copies are all on one machine, and which the layout takes for several hosts.
// Only a planner below shard.Level4 left them so. SettleHosts would join them, which stops their writes.
func (l *Layout) OnOneMachine(of map[shard.NodeID]shard.MachineID) (nodes []shard.NodeID) {
	for _, g := range l.Groups {
		filled := l.veterans(g)
		apart := func(n shard.NodeID) bool { return of[n] == "" || of[n] != of[filled[0]] }
		if !slices.ContainsFunc(filled, apart) && l.Hosts(filled) > 1 {
			nodes = append(nodes, filled...)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// veterans returns a group's nodes without the newcomers, whose hosts a write could use only after a whole copy.
func (l *Layout) veterans(g Group) []shard.NodeID {
	return slices.DeleteFunc(slices.Clone(g.Nodes), func(n shard.NodeID) bool { return l.Newcomers[n] })
}

// joinHosts finds the host names that stand for one machine.
//
// After a reboot, the nodes that are back tell a new machine, and the rest have still told the old one.
// A node that has moved away looks the same, unless it has joined another host's nodes.
// So nodes keep their common host until both machines answer.
func (l *Layout) joinHosts(registered []Node, machines Machines) synonyms {
	names := synonyms{}
	mates := map[string][]kernel{} // By their host in the layout.
	kernels := l.kernels(registered, machines.Of)
	for _, k := range kernels {
		for _, name := range k.names {
			names.join(k.names[0], name)
		}
		if len(k.hosts) == 1 {
			mates[k.hosts[0]] = append(mates[k.hosts[0]], k)
		}
	}
	for _, k := range kernels {
		if machines.Running[k.id] || len(k.hosts) != 1 {
			continue
		}
		for _, mate := range mates[k.hosts[0]] {
			// A silent machine follows only one that runs, so that it joins no two of those.
			if names.join(k.names[0], mate.names[0]); machines.Running[mate.id] {
				break
			}
		}
	}
	return names
}

// kernel is the nodes that have told one machine.
type kernel struct {
	id    shard.MachineID
	names []string // That they give their host.
	hosts []string // That the layout has for them, each once.
}

// kernels also makes a silent one of each node that has yet to register with a rebuilt control store.
func (l *Layout) kernels(registered []Node, of map[shard.NodeID]shard.MachineID) (kernels []kernel) {
	index, heard := map[shard.MachineID]int{}, map[shard.NodeID]bool{}
	for _, n := range registered {
		machine := of[n.ID]
		if heard[n.ID] = true; machine == "" {
			continue
		}
		if _, known := index[machine]; !known {
			index[machine], kernels = len(kernels), append(kernels, kernel{id: machine})
		}
		k := &kernels[index[machine]]
		k.names = append(k.names, n.Host)
		if was, listed := l.Node(n.ID); listed && !slices.Contains(k.hosts, was.Host) {
			k.hosts = append(k.hosts, was.Host)
		}
	}
	for _, n := range l.Nodes {
		if !heard[n.ID] {
			kernels = append(kernels, kernel{names: []string{n.Host}, hosts: []string{n.Host}})
		}
	}
	return kernels
}

// chooseNames picks one of each machine's names, and keeps to the layout's where it can.
func (l *Layout) chooseNames(registered []Node, names synonyms) map[string]string {
	chosen := map[string]string{}
	for _, n := range registered {
		first, was := names.first(n.Host), l.HostOf(n.ID)
		if chosen[first] == "" && was != "" && names.first(was) == first {
			chosen[first] = was
		}
	}
	for _, n := range registered {
		if first := names.first(n.Host); chosen[first] == "" {
			chosen[first] = first
		}
	}
	return chosen
}

// synonyms leads from a name to an earlier one for the same thing.
type synonyms map[string]string

func (s synonyms) first(name string) string {
	for s[name] != "" {
		name = s[name]
	}
	return name
}

func (s synonyms) join(a, b string) {
	if a, b = s.first(a), s.first(b); a != b {
		s[max(a, b)] = min(a, b)
	}
}
