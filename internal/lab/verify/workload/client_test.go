package workload

import (
	"math/rand/v2"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

func TestMostLocalReadsOfASampleGoToAHolder(t *testing.T) {
	t.Parallel()
	header := history.Header{Nodes: []string{"a", "b", "c", "d", "e", "f", "g", "h"}, ShardOf: []int{639}}
	r := &Recorder{Writer: &history.Writer{Header: header}, sampled: map[int][]cascade.NodeID{639: {"c"}}}
	r.nodes = make([]cascade.Node, len(header.Nodes))
	c := client{actor: actor{Recorder: r, Rand: rand.New(rand.NewPCG(1, 1))}, via: history.GoClient}
	var held, missed int
	for range 20_000 {
		if op := c.newRead(history.Scan, 0); op.Node == r.nodeNamed("c") {
			held++
		} else if op.Is(history.Local) {
			missed++
		}
	}
	if held < 2*missed || missed == 0 {
		t.Fatalf("%d LOCAL reads went to the holder and %d elsewhere, want most and some", held, missed)
	}
}
