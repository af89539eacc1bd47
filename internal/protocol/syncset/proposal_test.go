package syncset

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAProposalStartsWithItsProposerAndRepeatsNoNode(t *testing.T) {
	for nodes, want := range map[string]bool{"b a": true, "b c a": true, "a b": false, "a c": false, "b a b": false, "b c c": false} {
		var members []shard.Member
		for i, node := range strings.Fields(nodes) {
			members = append(members, shard.Member{Node: shard.NodeID(node), Boot: shard.BootID(i + 1)})
		}
		if got := ledBy(members, "b"); got != want {
			t.Errorf("b may propose %q: got %v, want %v", nodes, got, want)
		}
	}
}
