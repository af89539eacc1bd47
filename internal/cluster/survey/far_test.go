package survey

import (
	"net"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAFarHolderGetsItsRoundTrips(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	const trip = 100 * time.Millisecond
	router := route.New(&placement.Layout{
		Nodes:     []placement.Node{{ID: "n", Region: "far", Addr: silent.Addr().String()}},
		Groups:    []placement.Group{{Nodes: []shard.NodeID{"n"}}},
		Homes:     make([]placement.Home, 1),
		Distances: placement.Distances{Regions: []shard.Region{"near", "far"}, RTT: [][]float64{{0, 100}, {100, 0}}},
	}, route.Options{})
	defer router.Close()
	began := time.Now()
	s := Shard(t.Context(), router, 0)
	if waited := time.Since(began); s.Silent["n"] == "" || waited < Timeout+(farTrips-1)*trip {
		t.Errorf("it gave up after %v: %q", waited, s.Silent["n"])
	}
}
