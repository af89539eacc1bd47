package route

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/net/layouts"
)

// During an upgrade, one gateway of a pool may give an outline, and the next not know the verb.
func TestAThinRouterTakesTheWholeLayoutFromAnOlderGateway(t *testing.T) {
	whole := newFakeCluster(t).layout.Load()
	outline := layouts.OutlineOf(whole, "near")
	r := New(outline.Layout(), Options{Thin: true})
	defer r.Close()
	r.thin.rounds = outline.Rounds
	r.useGateways([]string{newFakeGateway(t, whole).addr})
	if err := r.Do(t.Context(), get("k"), Plan{Timeout: patient}).Err; err != nil {
		t.Fatal(err)
	}
	if _, err := r.Homes(t.Context(), "", Plan{Timeout: patient}); err != nil {
		t.Fatal(err)
	}
	if got := len(r.Layout().Nodes); got != len(whole.Nodes) {
		t.Errorf("the router knows %d nodes of %d", got, len(whole.Nodes))
	}
}
