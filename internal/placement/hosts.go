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
	tallies := l.tallyHosts()
	settled := slices.Clone(registered)
	for i, n := range registered {
		host := chosen[names.first(n.Host)]
		if was, _ := l.Node(n.ID); tallies[n.ID] != nil && host != was.Host {
			// A group that has worked on too few machines goes on as it is, and status says so.
			if tally := tallies[n.ID]; host != n.Host && tally.wouldLack(was.Host, host) {
				host = was.Host
			} else {
				tally.move(was.Host, host)
			}
		}
		settled[i].Host = host
	}
	return settled
}

// joinHosts finds the host names that stand for one machine.
//
// After a reboot, the nodes that are back tell a new machine, and the rest have still told the old one.
// A node that has moved away looks the same. So nodes keep their common host until both machines answer.
func (l *Layout) joinHosts(registered []Node, machines Machines) synonyms {
	names := synonyms{}
	firstOn := map[shard.MachineID]Node{}
	mates := map[string][]Node{} // By their host in the layout.
	for _, n := range registered {
		machine := machines.Of[n.ID]
		if machine == "" {
			continue
		}
		if first, known := firstOn[machine]; known {
			names.join(first.Host, n.Host)
		} else {
			firstOn[machine] = n
		}
		if was, listed := l.Node(n.ID); listed {
			mates[was.Host] = append(mates[was.Host], n)
		}
	}
	// A silent machine follows only one other, so that it joins no two which run.
	following := map[shard.MachineID]bool{}
	for _, n := range registered {
		machine := machines.Of[n.ID]
		if machine == "" || machines.Running[machine] || following[machine] {
			continue
		}
		for _, mate := range mates[l.HostOf(n.ID)] {
			if other := machines.Of[mate.ID]; other != machine {
				names.join(n.Host, mate.Host)
				if following[machine] = machines.Running[other]; following[machine] {
					break
				}
			}
		}
	}
	return names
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

// hostTally counts a group's nodes on each host.
type hostTally map[string]int

// tallyHosts returns the tally of each node's group.
func (l *Layout) tallyHosts() map[shard.NodeID]hostTally {
	tallies := make(map[shard.NodeID]hostTally, len(l.Nodes))
	for _, g := range l.Groups {
		tally := hostTally{}
		for _, id := range g.Nodes {
			tally[l.HostOf(id)]++
			tallies[id] = tally
		}
	}
	return tallies
}

// wouldLack reports that a node's change of host would take one that the group's sync sets need.
func (t hostTally) wouldLack(from, to string) bool {
	return len(t) <= shard.FullSet && t[from] == 1 && t[to] > 0
}

func (t hostTally) move(from, to string) {
	if t[from]--; t[from] == 0 {
		delete(t, from)
	}
	t[to]++
}
