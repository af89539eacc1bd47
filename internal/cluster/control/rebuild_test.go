package control

import (
	"context"
	"errors"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// rebuild resets the store from its own layout, which it returns as it was. c stays as it is bound.
func rebuild(t *testing.T, c *Client) (*placement.Layout, StoreState) {
	layout, err := c.LastLayout(t.Context())
	must(t, err)
	found, err := c.StoreState(t.Context())
	must(t, err)
	must(t, c.Reset(t.Context(), found, *layout, 0, found.Floor+100))
	found, err = c.StoreState(t.Context())
	must(t, err)
	return layout, found
}

func TestALateNodeBringsItsLayoutToAnUnfinishedRebuild(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	basis, s := rebuild(t, c)
	takes := func(ahead shard.LayoutVersion, self placement.Node) bool {
		own, _ := placement.Admit(*basis, self)
		own.Version, own.Fanout = basis.Version+ahead, 100+int(ahead)
		eventually(t, func() error { return c.OfferLayout(t.Context(), s, &own, self) })
		stored, err := c.Latest(t.Context())
		if must(t, err); stored.Version < layoutGap {
			t.Fatalf("the layout went back to %d", stored.Version)
		}
		if origin, err := c.Origin(t.Context()); err != nil || origin.Layout.Fanout != stored.Fanout {
			t.Errorf("the origin is not that of the stored layout: %+v, %v", origin.Layout, err)
		}
		return stored.Fanout == own.Fanout
	}
	elsewhere := testNode(0)
	elsewhere.Addr = "elsewhere"
	switch {
	case takes(0, testNode(0)):
		t.Error("the store took a layout that is no newer")
	case !takes(5, testNode(9)):
		t.Error("the store keeps the older layout")
	case takes(4, testNode(0)):
		t.Error("the store went back from the layout that it had taken")
	case takes(6, elsewhere):
		t.Error("the store took the layout of a copy of its cluster")
	}
	recency := func() shard.LayoutVersion {
		must(t, c.FinishRebuild(t.Context()))
		stored, err := c.Latest(t.Context())
		must(t, err)
		return stored.Recency()
	}
	if got := recency(); got != basis.Version+5 {
		t.Errorf("an unfinished rebuild's layout counts as %d", got)
	}
	_, err := c.CreateConfigs(t.Context(), []shard.Config{{Epoch: s.Floor, Members: pair}})
	if must(t, err); takes(7, testNode(0)) {
		t.Error("a finished rebuild took another layout")
	}
	if got := recency(); got < layoutGap {
		t.Errorf("a finished rebuild's layout counts as %d", got)
	}
}

func TestALateNodeAtANewAddressBringsItsLayout(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	own, s := rebuild(t, c)
	moved := testNode(0)
	moved.Addr = "elsewhere"
	own.Version += 5
	eventually(t, func() error { return c.OfferLayout(t.Context(), s, own, moved) })
	stored, err := c.Latest(t.Context())
	if must(t, err); stored.Recency() != own.Version {
		t.Errorf("the store goes on from layout %d, not %d", stored.Recency(), own.Version)
	}
}

func TestARebuildKeepsItsOrigin(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	layout, s := rebuild(t, c)
	must(t, c.Reset(t.Context(), s, *layout, 0, 200))
	for _, floor := range []shard.Epoch{200, 300} { // An earlier release has set the second, and left the origin.
		_, err := c.pool.commit(t.Context(), txn{then: []clientv3.Op{clientv3.OpPut(floorKey, stamp(floor))}})
		must(t, err)
		c.Bind(s.Cluster, floor)
		if got, err := c.Origin(t.Context()); err != nil || (got.Layout != nil) != (floor == 200) {
			t.Errorf("at the floor %d: got %v, %v", floor, got, err)
		}
	}
}

func TestANodeOfACopyCondemnsNoStore(t *testing.T) {
	t.Parallel()
	m, c, _ := placed(t, 1)
	cluster, elsewhere := *c.cluster.Load(), testNode(0)
	elsewhere.Addr = "elsewhere"
	vet := func(node placement.Node, floor shard.Epoch, swaps int64) error {
		other := dialLone(t, Options{Endpoints: []string{m.Listen}})
		other.Bind(cluster, floor)
		other.Remember(floor, swaps)
		var verdict error
		eventually(t, func() error {
			if _, verdict = other.Vet(t.Context(), node); errors.Is(verdict, ErrLost) || errors.Is(verdict, ErrNameTaken) {
				return nil
			}
			return errors.Join(errors.New("no verdict"), verdict)
		})
		return verdict
	}
	if err := vet(elsewhere, 100, 0); !errors.Is(err, ErrNameTaken) {
		t.Errorf("a node of a rebuilt copy got %v", err)
	}
	background(t, func(ctx context.Context) { c.DefendName(ctx, testNode(0), 1, func(string) {}) })
	if err := vet(elsewhere, 0, 50); !errors.Is(err, ErrNameTaken) {
		t.Errorf("a node that has seen more swaps, under the name of a running one, got %v", err)
	}
	readAll(t, c, 1)

	// Nodes that make no call must hear of a real witness.
	if err := vet(testNode(1), 100, 0); !errors.Is(err, ErrLost) {
		t.Errorf("a witness got %v", err)
	}
	reply, err := c.pool.commit(t.Context(), txn{then: []clientv3.Op{clientv3.OpGet(restartKey)}})
	if must(t, err); !Restart(valueOf(reply.Responses[0])).InQuestion() {
		t.Error("the mark wakes no other node")
	}
}

func TestAWaiverCoversItsShardsForOneRestart(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 3)
	_, err := c.guarded(t.Context(), clientv3.OpPut(restartKey, "first"))
	must(t, errors.Join(err, c.WaiveShards(t.Context(), []shard.ID{2, 0, 2})))
	for restart, want := range map[Restart][]shard.ID{"first": {0, 2}, "second": nil} {
		if got, err := c.Waived(t.Context(), restart); err != nil || !slices.Equal(got, want) {
			t.Errorf("the %s restart is waived for %v, want %v: %v", restart, got, want, err)
		}
	}
}

func TestARebuildLeavesTheShapeToThePlanner(t *testing.T) {
	t.Parallel()
	m, c, _ := placed(t, 1)
	join(t, c, 3, 4)
	watch(t, c)(4)
	_, err := c.guarded(t.Context(), clientv3.OpDelete(specKey))
	must(t, err)
	rebuild(t, c)
	p := &planner{client: dialLone(t, Options{Endpoints: []string{m.Listen}})}
	eventually(t, func() error { return p.settle(t.Context(), m.Spec) })
	if err := p.settle(t.Context(), &placement.Spec{Nodes: 4, Shards: 1}); !errors.Is(err, ErrSpec) {
		t.Errorf("other flags than the first got %v", err)
	}
}

func TestOnlyASoundStoreKnowsThatANodeNeverRan(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	expect := func(when string, node int, want bool) {
		t.Helper()
		if got, err := c.NeverRan(t.Context(), testNode(node).ID); err != nil || got != want {
			t.Errorf("%s, node %d: got %v, %v", when, node, got, err)
		}
	}
	do := func(op clientv3.Op) {
		_, err := c.guarded(t.Context(), op)
		must(t, err)
	}
	expect("at first", 0, false)
	expect("at first", 9, true)
	do(clientv3.OpPut(restartKey, "restarted"))
	expect("after a restart", 9, false)
	must(t, c.WaiveVouching(t.Context()))
	expect("after a waiver", 9, false)

	_, s := rebuild(t, c)
	c.Bind(s.Cluster, s.Floor)
	do(clientv3.OpDelete(nodePrefix, clientv3.WithPrefix()))
	expect("during a rebuild", 9, false)
	_, err := c.CreateConfigs(t.Context(), []shard.Config{{Epoch: s.Floor, Members: pair}})
	must(t, err)
	expect("after a rebuild", 0, false)
	expect("after a rebuild", 9, true)
}
