package core

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestNeighboursAreOnDifferentHosts(t *testing.T) {
	layout := new(placement.Layout)
	for host := range 6 {
		for i := range 4 {
			layout.Nodes = append(layout.Nodes, placement.Node{ID: shard.NodeID(fmt.Sprint("h", host, "-", i)), Host: fmt.Sprint("h", host)})
		}
	}
	if got, alone := neighboursOf(layout, "h4-2"); alone || !slices.Equal(got, []shard.NodeID{"h5-0", "h0-0", "h1-0", "h2-0"}) {
		t.Errorf("the neighbours are %v", got)
	}
}
