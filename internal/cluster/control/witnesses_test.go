package control

import (
	"reflect"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAConfigIsStoredWithItsWitnesses(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	expect := func(epoch shard.Epoch, nodes ...shard.NodeID) {
		t.Helper()
		got, err := c.ReadWitnesses(t.Context(), []shard.ID{0})
		if must(t, err); !reflect.DeepEqual(got, []shard.Witnesses{{Epoch: epoch, Nodes: nodes}}) {
			t.Fatalf("got %+v, want %v in epoch %d", got, nodes, epoch)
		}
	}
	expect(1, "n0", "n1", "n2")

	layout, err := c.Layout(t.Context())
	must(t, err)
	swaps := successors(readAll(t, c, 1), pair...)
	for _, newcomer := range []shard.NodeID{"winner", "loser"} {
		swaps[0].Witnesses = append(slices.Clone(layout.Holders(0)), newcomer)
		_, err = c.SwapConfigs(t.Context(), NoRestart, swaps)
		must(t, err)
		expect(2, "n0", "n1", "n2", "winner")
	}

	_, err = c.OverrideConfigs(t.Context(), []Override{{Stored: 2, Next: shard.Config{Epoch: 9, Members: pair}}})
	must(t, err)
	expect(9, "n0", "n1", "n2")
}
