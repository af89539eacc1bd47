package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// sharedHosts returns 63 nodes in six regions, on so many hosts a region.
func sharedHosts(hosts int) []Node {
	nodes := planFleet(63, 6, 1)
	for i := range nodes {
		nodes[i].Host = fmt.Sprint(nodes[i].Region, "-", i/6%hosts)
	}
	return nodes
}

func requireHostsApart(t *testing.T, l *Layout) {
	t.Helper()
	holder := map[string]shard.NodeID{}
	for _, id := range slices.Concat(l.Homes[0].Members, l.headsOf(l.Groups[0].Nodes)) {
		if other := holder[l.HostOf(id)]; other != "" {
			t.Fatalf("%s and %s are both on %s", id, other, l.HostOf(id))
		}
		holder[l.HostOf(id)] = id
	}
}

func TestNoHostHasTwoMembersOrHeadsAfterAnyNodeLeaves(t *testing.T) {
	spec := Spec{Shards: 2, Followers: 60}
	planned := mustPlan(t, spec, sharedHosts(4))
	requireHostsApart(t, &planned)
	for _, id := range slices.Concat(planned.Homes[0].Members, planned.headsOf(planned.Groups[0].Nodes)) {
		m := newModel(t, spec, sharedHosts(4))
		n, _ := m.layout.Node(id)
		m.retire(Removing, n)
		m.settle()
		requireHostsApart(t, m.layout)
	}
}

func TestForwardersAreOffTheHeadsHosts(t *testing.T) {
	l := mustPlan(t, Spec{Shards: 2, Followers: 60}, sharedHosts(5))
	near := l.nearHeads()
	for _, n := range l.Nodes {
		if order, active := l.Forwarders(0, n.Region); near[n.ID] && slices.Contains(order[:active], n.ID) {
			t.Errorf("%s forwards from the host of a head", n.ID)
		}
	}
}
