package control

import (
	"errors"
	"reflect"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOneWitnessStopsEverySwapUntilARebuild(t *testing.T) {
	t.Parallel()
	m, unaware, _ := placed(t, 1)
	layout, err := unaware.Layout(t.Context())
	must(t, err)
	first := readAll(t, unaware, 1)
	last := NoRestart
	swapGives := func(c *Client, from []shard.Config, want error) []shard.Config {
		t.Helper()
		got, err := c.SwapConfigs(t.Context(), last, successors(from, pair...))
		if !errors.Is(err, want) {
			t.Fatalf("a swap gave %v, want %v", err, want)
		}
		return got
	}

	witness := dialLone(t, Options{Endpoints: []string{m.Listen}, Cluster: layout.Cluster})
	floor, swaps := unaware.Swaps()
	witness.Remember(floor, swaps+1)
	swapGives(witness, first, ErrLost)
	if now := readAll(t, unaware, 1); !reflect.DeepEqual(now, first) {
		t.Fatalf("the refused swap stored %+v", now)
	}
	if _, err := witness.Vet(t.Context(), testNode(0)); !errors.Is(err, ErrLost) {
		t.Fatalf("vetting gave %v", err)
	}
	swapGives(unaware, first, ErrLost)

	found, err := witness.StoreState(t.Context())
	must(t, err)
	must(t, witness.Reset(t.Context(), found, *layout, 0, 100))
	if err := witness.Reset(t.Context(), found, *layout, 0, 50); err == nil {
		t.Error("a second rebuild went ahead on old evidence")
	}
	swapGives(unaware, first, ErrRebuilt)
	witness.Bind(layout.Cluster, 100)
	last = waived
	if got := swapGives(witness, first, nil); got[0].Epoch != 0 {
		t.Errorf("a swap from before the rebuild stored %+v", got)
	}
	created, err := witness.CreateConfigs(t.Context(), []shard.Config{{Epoch: 100, Members: pair}})
	if must(t, err); swapGives(witness, created, nil)[0].Epoch != 101 {
		t.Error("the rebuilt store takes no swap")
	}
	witness.Bind(layout.Cluster, 200)
	swapGives(witness, created, ErrLost)
}
