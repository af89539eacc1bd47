package placement

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Each letter is a node's: its host in the layout, the name that it gives, and its machine or "-".
func TestNodesOfOneMachineGetOneHost(t *testing.T) {
	for name, c := range map[string]struct{ listed, given, machines, running, want string }{
		"a new cluster":                   {"", "abcde", "XXYYZ", "", "aacce"},
		"a new cluster on one machine":    {"", "abc", "XXX", "", "aaa"},
		"named hosts":                     {"abcd", "abcd", "----", "", "abcd"},
		"one name on two machines":        {"aacd", "aacd", "WXYZ", "WXYZ", "aacd"},
		"half way through an upgrade":     {"aacd", "aacd", "X-Y-", "XY", "aacd"},
		"the end of an upgrade":           {"abcd", "abcd", "XXYZ", "XYZ", "aacd"},
		"too few machines keep running":   {"abcd", "abcd", "XXXX", "X", "aacd"},
		"and stay as they are":            {"aacd", "abcd", "XXXX", "X", "aacd"},
		"a newcomer":                      {"bcd", "bcda", "XYZX", "XYZ", "bcdb"},
		"one is back from a reboot":       {"aaade", "abcde", "XWXYZ", "WYZ", "aaade"},
		"nobody has answered since":       {"aaade", "abcde", "XWXYZ", "", "aaade"},
		"one has moved away":              {"aaade", "abcde", "XWXYZ", "WXYZ", "abade"},
		"the first has moved away":        {"aaade", "abcde", "WXXYZ", "WXYZ", "abbde"},
		"two have left a dead machine":    {"aaade", "abcde", "XVWYZ", "VWYZ", "aacde"},
		"an operator names one elsewhere": {"aaade", "abcde", "X-XYZ", "", "abade"},
	} {
		layout, machines := Layout{Groups: make([]Group, 1)}, Machines{map[shard.NodeID]shard.MachineID{}, map[shard.MachineID]bool{}}
		var registered []Node
		for i, host := range strings.Split(c.given, "") {
			id := shard.NodeID(fmt.Sprint("n", i))
			if registered = append(registered, Node{ID: id, Host: host}); c.machines[i] != '-' {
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
