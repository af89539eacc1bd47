package route

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestANodeFindsAMovedShardAlthoughItsOldGroupHasForgottenTheChanges(t *testing.T) {
	f := newFakeCluster(t)
	saved := *f.layout.Load()
	nodes := saved.Groups[0].Nodes
	saved.Groups = []placement.Group{{Nodes: nodes[:4]}, {Nodes: nodes[4:7]}, {Nodes: nodes[7:]}}
	moved := saved
	moved.Version++
	moved.Homes = slices.Repeat([]placement.Home{{Group: 1, Members: nodes[4:7]}}, fakeShards)
	f.layout.Store(&moved)
	for _, n := range f.nodes[:4] {
		n.behave(func(req *wire.Request, response *wire.Response) bool {
			if req.Verb == wire.Revise {
				response.Refusal = *wire.Refuse(wire.Trimmed, "the node has restarted")
			}
			return refusing(wire.NoCopy)(req, response)
		})
	}
	r := New(&saved, Options{Region: "far", Self: "n7"})
	defer r.Close()
	if by := must(t, r, get("k")); !slices.Contains(nodes[4:7], by) {
		t.Errorf("%s answered", by)
	}
}
