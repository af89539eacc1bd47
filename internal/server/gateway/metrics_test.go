package gateway

import (
	"context"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAFeedsWithdrawnRequestIsNoFailure(t *testing.T) {
	withdrawn, cancel := context.WithCancel(t.Context())
	cancel()
	for verb, want := range map[wire.Verb]float64{wire.Listen: 0, wire.ListenKeys: 0, wire.ListenWidely: 0, wire.ListenChanges: 0, wire.Get: 1} {
		r := countedRouter{new(route.Router), newMetrics()}
		r.Do(withdrawn, &wire.Request{Verb: verb}, route.Plan{})
		families, err := r.metrics.Gather()
		if err != nil {
			t.Fatal(err)
		}
		var got float64
		for _, family := range families {
			for _, m := range family.GetMetric() {
				got += m.GetCounter().GetValue()
			}
		}
		if got != want {
			t.Errorf("a cancelled %v counts as %v failures, want %v", verb, got, want)
		}
	}
}
