package placement

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// planFleet returns nodes that fill hosts in turn, and hosts that fill regions in turn.
func planFleet(count, regions, perHost int) []Node {
	nodes := make([]Node, count)
	for i := range nodes {
		host := i / perHost
		nodes[i] = Node{ID: shard.NodeID(fmt.Sprint("n", i)), Region: shard.Region(fmt.Sprint("r", host%regions)), Host: fmt.Sprint("h", host), Addr: "addr"}
	}
	return nodes
}

func mustPlan(t testing.TB, spec Spec, nodes []Node) Layout {
	t.Helper()
	spec.Nodes = len(nodes)
	l, err := Plan(spec, nodes)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestPlanInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		perHost := rapid.IntRange(1, 8).Draw(t, "perHost")
		nodes := planFleet(rapid.IntRange(3*perHost, 120).Draw(t, "nodes"), rapid.IntRange(1, 7).Draw(t, "regions"), perHost)
		spec := Spec{
			Nodes: len(nodes), Shards: rapid.IntRange(1, 50).Draw(t, "shards"), Followers: rapid.IntRange(0, len(nodes)-3).Draw(t, "followers"),
			SyncSets: rapid.IntRange(0, 5).Draw(t, "sets"), LocalSync: rapid.Bool().Draw(t, "local"),
		}
		l, err := Plan(spec, nodes)
		if again, _ := Plan(spec, rapid.Permutation(nodes).Draw(t, "order")); err != nil || !reflect.DeepEqual(l, again) {
			t.Fatalf("the plan failed or depends on the nodes' order: %v", err)
		}
		var placed []shard.NodeID
		for _, g := range l.Groups {
			if placed = append(placed, g.Nodes...); len(g.Nodes) < 3+spec.Followers || len(l.ShardsOf(g.Nodes[0])) == 0 {
				t.Fatalf("group %v is too small or has no shard", g.Nodes)
			}
		}
		if slices.Sort(placed); len(placed) != len(nodes) || len(slices.Compact(placed)) != len(nodes) {
			t.Fatalf("some node is not in exactly one group: %v", l.Groups)
		}
		for id, home := range l.Homes {
			hosts, ranks := map[string]bool{}, l.Holders(shard.ID(id))
			for _, member := range home.Members {
				n, _ := l.Node(member)
				if hosts[n.Host] = true; !slices.Contains(ranks[max(0, len(ranks)-3*max(1, spec.SyncSets)):], member) {
					t.Fatalf("member %s is not among the last of %v", member, ranks)
				}
			}
			if len(home.Members) != 3 || len(hosts) != 3 {
				t.Fatalf("members %v are not on three hosts", home.Members)
			}
		}
	})
}

func TestPlanMemberRegions(t *testing.T) {
	distances := Distances{Regions: []shard.Region{"r0", "r1", "r2"}, RTT: [][]float64{{0, 90, 20}, {90, 0, 70}, {20, 70, 0}}}
	for name, c := range map[string]struct {
		spec  Spec
		nodes int
		want  string
	}{
		"rotating, with the nearest other": {Spec{Followers: 6}, 27, "r0 r0 r2,r1 r1 r2,r2 r2 r0"},
		"local sync":                       {Spec{Followers: 6, LocalSync: true}, 27, "r0 r0 r0,r1 r1 r1,r2 r2 r2"},
		"one node a region":                {Spec{}, 3, "r0 r2 r1,r0 r2 r1,r0 r2 r1"},
		"three sets on three nodes":        {Spec{SyncSets: 3}, 3, "r0 r2 r1,r1 r2 r0,r2 r0 r1"},
	} {
		c.spec.Shards, c.spec.Distances = 3, distances
		l := mustPlan(t, c.spec, planFleet(c.nodes, 3, 1))
		var got []string
		for _, home := range l.Homes {
			got = append(got, fmt.Sprint(l.RegionOf(home.Members[0]), " ", l.RegionOf(home.Members[1]), " ", l.RegionOf(home.Members[2])))
		}
		if strings.Join(got, ",") != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestPlanSpreadsALargeFleet(t *testing.T) {
	l := mustPlan(t, Spec{Shards: 4096, Followers: 60}, planFleet(3000, 6, 10))
	heavy := map[string]int{} // Seats and region heads on each host.
	for g, group := range l.Groups {
		perRegion, hosts := map[shard.Region]int{}, map[string]bool{}
		for _, id := range group.Nodes {
			n, _ := l.Node(id)
			if perRegion[n.Region] == 0 || slices.Contains(l.Homes[g].Members, id) {
				heavy[n.Host]++
			}
			perRegion[n.Region]++
			hosts[n.Host] = true
		}
		for region, count := range perRegion {
			if count < 10 || count > 11 || len(hosts) != len(group.Nodes) {
				t.Fatalf("group %d has %d nodes in %s, and %d nodes on %d hosts", g, count, region, len(group.Nodes), len(hosts))
			}
		}
	}
	for host, roles := range heavy {
		if roles > 3 {
			t.Errorf("%s has %d heavy roles", host, roles)
		}
	}
}

func TestPlanRanksHostsInTurn(t *testing.T) {
	l := mustPlan(t, Spec{Shards: 1, Followers: 9}, planFleet(12, 1, 3))
	want := []shard.NodeID{"n9", "n1", "n4", "n7", "n10", "n2", "n5", "n8", "n11", "n0", "n3", "n6"}
	if !slices.Equal(l.Groups[0].Nodes, want) {
		t.Errorf("got %v, want %v", l.Groups[0].Nodes, want)
	}
}

func TestPlanRefusals(t *testing.T) {
	three := planFleet(3, 1, 1)
	for want, c := range map[string]struct {
		spec  Spec
		nodes []Node
	}{
		"number of shards":  {Spec{Nodes: 3}, three},
		"0 to 0 followers":  {Spec{Shards: 1, Nodes: 3, Followers: 1}, three},
		"only 3 of 4":       {Spec{Shards: 1, Nodes: 4}, three},
		"3 different hosts": {Spec{Shards: 1, Nodes: 3}, planFleet(4, 1, 2)},
		"two nodes":         {Spec{Shards: 1, Nodes: 3}, append(three, three[0])},
		"round trips":       {Spec{Shards: 1, Nodes: 3, Distances: Distances{Regions: []shard.Region{"r0"}}}, three},
	} {
		if _, err := Plan(c.spec, c.nodes); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAdmit(t *testing.T) {
	nodes := planFleet(11, 1, 1)
	spec := Spec{Shards: 2, Followers: 1}
	before := mustPlan(t, spec, nodes[:9])
	if _, changed := Admit(before, nodes[:9]...); changed {
		t.Error("known nodes changed the layout")
	}
	nodes[0].Addr = "moved"
	after, _ := Admit(before, nodes[0], nodes[9])
	after = *after.clone()
	after.regroup(new(model))
	if want := []shard.NodeID{"n7", "n9", "n1", "n3", "n5"}; !slices.Equal(after.Groups[1].Nodes, want) {
		t.Errorf("the smaller group is %v, want %v", after.Groups[1].Nodes, want)
	}
	if moved, _ := after.Node("n0"); moved.Addr != "moved" || after.Version != 2 {
		t.Errorf("version %d has %+v", after.Version, moved)
	}
	if !reflect.DeepEqual(before, mustPlan(t, spec, planFleet(9, 1, 1))) {
		t.Error("Admit changed its argument")
	}
}

func BenchmarkPlan(b *testing.B) {
	nodes := planFleet(3000, 6, 10)
	for b.Loop() {
		mustPlan(b, Spec{Shards: 4096, Followers: 60}, nodes)
	}
}
