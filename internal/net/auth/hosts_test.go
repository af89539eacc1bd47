package auth

import (
	"os"
	"testing"
)

func TestAServerSignsForWhatItsKeyAllows(t *testing.T) {
	m := Master(t.TempDir())
	must(t, m.InitFor(Reach{Nodes: Hosts{"balancer.example.com", "10.0.1.0/24", "internal"}, Gateways: Hosts{"localhost"}}))
	node, err := LoadServer(m.Server(Node), Node, "elsewhere.example.com", "10.0.1.7:1", "10.0.2.7:1", "control.cascade.internal:1")
	must(t, err)
	for host, want := range map[string]bool{
		"10.0.1.7": true, "balancer.example.com": true, "localhost": true, "::1": true, Node.ServerName(): true,
		"10.0.2.7": false, node.advertised: false, Control.ServerName(): false,
	} {
		if err := node.current.Load().checkNames(host); (err == nil) != want {
			t.Errorf("%s gave %v", host, err)
		}
	}
}

func TestBadHostsAreRefused(t *testing.T) {
	none := Hosts{"localhost"}
	for _, reach := range []Reach{
		{Nodes: Hosts{"a.example.com"}}, {Gateways: none},
		{Hosts{""}, none}, {Hosts{"*.example.com"}, none}, {Hosts{"a:7016"}, none}, {Hosts{"10.0.1.0/33"}, none}, {Hosts{"10.0.1"}, none},
		{Hosts{"a.example.com"}, Hosts{"Example.com"}}, {Hosts{"10.0.1.7"}, Hosts{"10.0.0.0/8"}}, {Hosts{"10.0.0.0/8"}, Hosts{"10.0.0.0/8"}},
	} {
		m := Master(t.TempDir())
		err := m.InitFor(reach)
		if made, _ := os.ReadDir(string(m)); err == nil || len(made) > 0 {
			t.Errorf("%v gave %v, and %d files", reach, err, len(made))
		}
	}
}
