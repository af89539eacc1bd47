package survey

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestMovesThatAreHeldBackAreNoRest(t *testing.T) {
	for silent, held := range map[int]bool{0: false, 1: false, 2: true} {
		layout := &placement.Layout{Groups: make([]placement.Group, 2), Homes: make([]placement.Home, 2)}
		s := New(layout)
		for i := range 8 {
			id := shard.NodeID(fmt.Sprint("n", i))
			layout.Nodes = append(layout.Nodes, placement.Node{ID: id, Host: string(id)})
			if layout.Groups[i/5].Nodes = append(layout.Groups[i/5].Nodes, id); i >= silent {
				s.Add(&wire.NodeStatus{Node: id, Copies: []wire.CopyStatus{{Serving: true}, {Config: shard.Config{Shard: 1}, Serving: true}}})
			}
		}
		var out strings.Builder
		p := s.Progress()
		if p.Print(&out); p.Busy() != held || strings.Contains(out.String(), "no answer from nodes n0, n1") != held {
			t.Errorf("with %d nodes silent, busy is %t:\n%s", silent, p.Busy(), &out)
		}
	}
}

func TestARemovalSaysThatItWaitsForAThirdMember(t *testing.T) {
	s := surveyOf(func(c copies) { c["n0"].Config = config(2, "n0", "n1") })
	for _, state := range []placement.State{"", placement.Removing} {
		var out strings.Builder
		s.Layout.States = map[shard.NodeID]placement.State{"n4": state}
		if s.Progress().Print(&out); strings.Contains(out.String(), "third member, so start or add a node: shard 0") != (state != "") {
			t.Errorf("with n4 in the state %q, the progress is:\n%s", state, &out)
		}
	}
}
