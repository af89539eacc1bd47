package control

import (
	"context"
	"errors"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestNoClusterIsFoundedBesideAnEarlierOne(t *testing.T) {
	t.Parallel()
	for name, show := range map[string]func(context.Context, *Client) error{
		"its node calls the store": func(ctx context.Context, old *Client) error {
			if _, err := old.Vet(ctx, testNode(9)); !errors.Is(err, ErrLost) {
				return errors.Join(errors.New("the store was not found empty"), err)
			}
			return nil
		},
		"its node calls an empty node": func(ctx context.Context, old *Client) error { return old.ReportCaller(ctx, "n9") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
			serve(t, m)
			c := dial(t, Options{Endpoints: []string{m.Listen}})
			join(t, c, 0, 2)
			if c.Abandon(t.Context()) == nil {
				t.Error("a cluster was abandoned where there was none")
			}
			p := &planner{client: c, log: quiet, cluster: *c.cluster.Load(), spec: m.Spec.WithDefaults()}
			unopposed, err := p.mayFound(t.Context())
			must(t, err)
			old := dial(t, Options{Endpoints: []string{m.Listen}, Cluster: "earlier"})
			eventually(t, func() error { return show(t.Context(), old) })
			if err := c.swap(t.Context(), unopposed); !errors.Is(err, errOvertaken) {
				t.Errorf("a planner that had already looked got %v", err)
			}

			join(t, c, 2, 3)
			known := map[shard.NodeID]registration{}
			for i := range 3 {
				known[testNode(i).ID] = registration{Node: testNode(i), Boot: shard.BootID(i + 1)}
			}
			if layout, err := p.begin(t.Context(), known); layout != nil || !errors.Is(err, ErrSecondCluster) {
				t.Fatalf("got the layout %v and %v", layout, err)
			}
			must(t, c.Abandon(t.Context()))
			watch(t, c)(3)
		})
	}
}

func TestTwoDisplacedNodesHaltASecondCluster(t *testing.T) {
	t.Parallel()
	m, c, _ := placed(t, 1)
	elsewhere := testNode(0)
	elsewhere.Addr = "elsewhere"
	earlier := &placement.Layout{Cluster: "earlier", Nodes: []placement.Node{testNode(0), testNode(3), testNode(4)}}
	unrelated := &placement.Layout{Cluster: "unrelated", Nodes: []placement.Node{elsewhere, testNode(3), testNode(4)}}
	halts := func(own *placement.Layout, node shard.NodeID) bool {
		must(t, dial(t, Options{Endpoints: []string{m.Listen}, Cluster: own.Cluster}).ReportDisplaced(t.Context(), own, node))
		layout, err := c.Layout(t.Context())
		must(t, err)
		return errors.Is(Halted(layout), ErrSecondCluster)
	}
	switch {
	case halts(unrelated, "n3") || halts(unrelated, "n4"):
		t.Fatal("nodes with a wrong --control halted the cluster")
	case halts(earlier, "n0") || halts(earlier, "n3") || halts(earlier, "n3"):
		t.Fatal("one displaced node halted the cluster")
	case !halts(earlier, "n4"):
		t.Fatal("the second cluster goes on")
	}
	if must(t, c.Abandon(t.Context())); halts(earlier, "n4") {
		t.Fatal("an abandoned cluster halts the new one")
	}
}
