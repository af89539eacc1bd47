package control

import (
	"errors"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// beginWithThree does what the planner does when three nodes have registered.
func beginWithThree(t *testing.T, m Member, c *Client) (*placement.Layout, error) {
	known := map[shard.NodeID]registration{}
	for i := range 3 {
		known[testNode(i).ID] = registration{Node: testNode(i), Boot: shard.BootID(i + 1)}
	}
	p := &planner{client: c, log: quiet, cluster: *c.cluster.Load(), spec: m.Spec.WithDefaults()}
	return p.begin(t.Context(), known)
}

func TestOnlyAnOperatorFoundsACluster(t *testing.T) {
	t.Parallel()
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	register(t, c, 0, 3)
	if layout, err := beginWithThree(t, m, c); layout != nil || !errors.Is(err, ErrUnfounded) {
		t.Fatalf("got the layout %v and %v", layout, err)
	}
	cluster, err := c.Found(t.Context())
	if must(t, err); watch(t, c)(3).Cluster != cluster {
		t.Errorf("the layout is not of %s", cluster)
	}
	if _, err := dialLone(t, Options{Endpoints: []string{m.Listen}}).Found(t.Context()); !errors.Is(err, errFounded) {
		t.Errorf("a second founding got %v", err)
	}
}

func TestNoClusterIsFoundedBesideAnEarlierOne(t *testing.T) {
	t.Parallel()
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 2)
	unopposed, err := c.unopposed(t.Context())
	must(t, err)
	old := dialLone(t, Options{Endpoints: []string{m.Listen}, Cluster: "earlier"})
	eventually(t, func() error {
		_, verdict := old.Vet(t.Context(), testNode(9))
		if strays, err := old.Strays(t.Context()); len(strays) == 0 || !errors.Is(verdict, ErrLost) {
			return errors.Join(errors.New("the store was not found empty"), verdict, err)
		}
		return nil
	})
	if err := c.swap(t.Context(), unopposed); !errors.Is(err, errOvertaken) {
		t.Errorf("a planner that had already looked got %v", err)
	}
	if _, err := c.Found(t.Context()); !errors.Is(err, ErrSecondCluster) {
		t.Errorf("a founding got %v", err)
	}

	join(t, c, 2, 3)
	if layout, err := beginWithThree(t, m, c); layout != nil || !errors.Is(err, ErrSecondCluster) {
		t.Fatalf("got the layout %v and %v", layout, err)
	}
	must(t, c.Abandon(t.Context()))
	watch(t, c)(3)
}

func TestTwoDisplacedNodesHaltASecondCluster(t *testing.T) {
	t.Parallel()
	m, c, _ := placed(t, 1)
	// In each earlier cluster n5 and n6 hold nothing, and n7 shares a host with n3.
	earlier := func(name shard.ClusterID, first placement.Node) *placement.Layout {
		l := &placement.Layout{
			Cluster: name, Nodes: []placement.Node{first}, Homes: make([]placement.Home, 1),
			Groups: []placement.Group{{Nodes: []shard.NodeID{"n0", "n3", "n4", "n7", "n8"}}},
		}
		for i := 3; i <= 8; i++ {
			l.Nodes = append(l.Nodes, testNode(i))
		}
		l.Nodes[5].Host = "n3"
		return l
	}
	halts := func(own *placement.Layout, nodes ...shard.NodeID) bool {
		for _, node := range nodes {
			must(t, dialLone(t, Options{Endpoints: []string{m.Listen}, Cluster: own.Cluster}).ReportDisplaced(t.Context(), own, node))
		}
		layout, err := c.Layout(t.Context())
		must(t, err)
		return errors.Is(Halted(layout), ErrSecondCluster)
	}
	elsewhere := testNode(0)
	elsewhere.Addr = "elsewhere"
	switch {
	case halts(earlier("unrelated", elsewhere), "n3", "n4"):
		t.Fatal("nodes with a wrong --control halted the cluster")
	case halts(earlier("spares", testNode(0)), "n5", "n6"):
		t.Fatal("nodes without data halted the cluster")
	case halts(earlier("one host", testNode(0)), "n3", "n3", "n7"):
		t.Fatal("one machine halted the cluster")
	}
	halts(earlier("wiped", testNode(0)), "n8")
	if register(t, c, 8, 9); halts(earlier("wiped", testNode(0)), "n4") {
		t.Fatal("a node that has since been emptied helped to halt the cluster")
	}
	if !halts(earlier("earlier", testNode(0)), "n0", "n4") {
		t.Fatal("the second cluster goes on, since it has the name of one of the nodes")
	}
	if must(t, c.Abandon(t.Context())); halts(earlier("earlier", testNode(0)), "n4") {
		t.Fatal("an abandoned cluster halts the new one")
	}
}
