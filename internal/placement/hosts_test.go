package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Each letter is a node's: its host in the layout, the name that it gives or "." if it is not registered, and its machine or "-".
func TestNodesOfOneMachineGetOneHost(t *testing.T) {
	for name, c := range map[string]struct{ listed, given, machines, running, want string }{
		"a new cluster":                    {"", "abcde", "XXYYZ", "", "aacce"},
		"a new cluster on one machine":     {"", "abc", "XXX", "", "aaa"},
		"named hosts":                      {"abcd", "abcd", "----", "", "abcd"},
		"one name on two machines":         {"aacd", "aacd", "WXYZ", "WXYZ", "aacd"},
		"half way through an upgrade":      {"aacd", "aacd", "X-Y-", "XY", "aacd"},
		"the end of an upgrade":            {"abcd", "abcd", "XXYZ", "XYZ", "aacd"},
		"one machine is left":              {"abcd", "abcd", "XXXX", "X", "aaaa"},
		"an earlier release kept it apart": {"aacd", "abcd", "XXXX", "X", "aaaa"},
		"a newcomer":                       {"bcd", "bcda", "XYZX", "XYZ", "bcdb"},
		"one is back from a reboot":        {"aaade", "abcde", "XWXYZ", "WYZ", "aaade"},
		"nobody has answered since":        {"aaade", "abcde", "XWXYZ", "", "aaade"},
		"one has moved away":               {"aaade", "abcde", "XWXYZ", "WXYZ", "abade"},
		"the first has moved away":         {"aaade", "abcde", "WXXYZ", "WXYZ", "abbde"},
		"two have left a dead machine":     {"aaade", "abcde", "XVWYZ", "VWYZ", "aacde"},
		"an operator names one elsewhere":  {"aaade", "abcde", "X-XYZ", "", "abade"},
		"one has moved to another's":       {"aaccef", "abcdef", "XYYYZW", "", "acccef"},
		"and its old machine is dead":      {"aacce", "abcde", "XYYYZ", "YZ", "accce"},
		"a move leaves too few machines":   {"bac", "abc", "XXY", "XY", "bbc"},
		"one name on one machine":          {"abc", "bbc", "XXY", "XY", "bbc"},
		"a rebuild has yet to hear one":    {"aacd", ".bcd", "-XYZ", "XYZ", "acd"},
	} {
		layout, machines := Layout{Groups: make([]Group, 1)}, Machines{map[shard.NodeID]shard.MachineID{}, map[shard.MachineID]bool{}}
		var registered []Node
		for i, host := range strings.Split(c.given, "") {
			id := shard.NodeID(fmt.Sprint("n", i))
			if host != "." {
				registered = append(registered, Node{ID: id, Host: host})
			}
			if c.machines[i] != '-' {
				machines.Of[id] = shard.MachineID(c.machines[i])
			}
			if i < len(c.listed) {
				layout.Nodes = append(layout.Nodes, Node{ID: id, Host: c.listed[i : i+1]})
				layout.Groups[0].Nodes = append(layout.Groups[0].Nodes, id)
			}
		}
		for _, machine := range c.running {
			machines.Running[shard.MachineID(machine)] = true
		}
		got := ""
		for _, n := range layout.SettleHosts(registered, machines) {
			got += n.Host
		}
		if got != c.want {
			t.Errorf("%s: the hosts are %s, want %s", name, got, c.want)
		}
	}
}

func TestContainersThatComeToShareAMachineAreOneHost(t *testing.T) {
	for machines, hosts := range map[string]int{"XYZ": 3, "XXZ": 2, "XXX": 1} {
		fleet := planFleet(3, 1, 1)
		m := newModel(t, Spec{Shards: 1}, fleet)
		m.admit(m.layout.SettleHosts(fleet, onMachines(fleet, machines))...)
		if m.advance(); m.layout.Hosts(m.layout.Holders(0)) != hosts {
			t.Errorf("on the machines %s, the nodes are %v", machines, m.layout.Nodes)
		}
	}
}

// onMachines takes a letter for each node's machine.
func onMachines(fleet []Node, letters string) Machines {
	machines := Machines{map[shard.NodeID]shard.MachineID{}, map[shard.MachineID]bool{}}
	for i, n := range fleet {
		machine := shard.MachineID(letters[i])
		machines.Of[n.ID], machines.Running[machine] = machine, true
	}
	return machines
}

func TestGroupsOnTwoOfFourMachinesAreFormedAnew(t *testing.T) {
	fleet := planFleet(8, 1, 1)
	m := newModel(t, Spec{Shards: 4, Followers: 1}, fleet)
	m.admit(m.layout.SettleHosts(fleet, onMachines(fleet, "WXWXYZYZ"))...)
	m.requireThreeDisks(false)
	for id, members := range m.members { // Each primary drops the member that shares its host.
		m.members[id] = slices.CompactFunc(members, m.layout.SameHost)
	}
	m.requireWrites()
	m.requireThreeDisks(true)
}

// yard is some containers, the machines that they run on, and the hosts that a planner has given them.
type yard struct {
	t          *rapid.T
	layout     Layout
	registered []Node
	machines   map[shard.NodeID]shard.MachineID
}

// settle takes the planner's rounds until nothing changes. It has heard from no machine in the first.
func (y *yard) settle(dead shard.MachineID) {
	running := map[shard.MachineID]bool{}
	for round := 0; ; round++ {
		next, changed := Admit(y.layout, y.layout.SettleHosts(y.registered, Machines{y.machines, running})...)
		y.layout = next
		if round > 0 && !changed {
			return
		} else if round > 10 {
			y.t.Fatalf("the hosts never rest: %v", next.Nodes)
		}
		for _, machine := range y.machines {
			running[machine] = machine != dead
		}
	}
}

func (y *yard) requireTrueHosts(group []shard.NodeID) {
	hosts, split := map[shard.MachineID]string{}, false
	for _, id := range group {
		machine := y.machines[id]
		split = split || hosts[machine] != "" && hosts[machine] != y.layout.HostOf(id)
		hosts[machine] = y.layout.HostOf(id)
	}
	if split || y.layout.Hosts(group) != len(hosts) {
		y.t.Fatalf("the hosts of %v are not their machines: %v on %v", group, y.layout.Nodes, y.machines)
	}
}

func TestMovesOfContainersKeepEachMachineOneHost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(shard.FullSet, 9).Draw(t, "containers")
		y := yard{t: t, machines: map[shard.NodeID]shard.MachineID{}}
		y.layout.Groups = make([]Group, rapid.IntRange(1, count/shard.FullSet).Draw(t, "groups"))
		for i := range count {
			n := Node{ID: shard.NodeID(fmt.Sprint("n", i)), Host: fmt.Sprint("h", i)}
			group := &y.layout.Groups[i%len(y.layout.Groups)]
			y.registered, group.Nodes = append(y.registered, n), append(group.Nodes, n.ID)
		}
		y.layout.Nodes = slices.Clone(y.registered)
		machine := rapid.SampledFrom([]shard.MachineID{"V", "W", "X", "Y", "Z"})
		for _, n := range slices.Concat(y.registered, rapid.SliceOfN(rapid.SampledFrom(y.registered), 0, 6).Draw(t, "moves")) {
			y.machines[n.ID] = machine.Draw(t, "machine")
			y.settle(machine.Draw(t, "dead"))
		}
		y.settle("")
		for _, g := range y.layout.Groups {
			y.requireTrueHosts(g.Nodes)
		}
		rested := y.layout.Version
		if y.settle(""); y.layout.Version != rested {
			t.Fatalf("a new planner changed the hosts: %v on %v", y.layout.Nodes, y.machines)
		}
	})
}
