package slots

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// That happens in a drain, since a node that gains the first shard gives up the second.
func TestAnHeirOutranksAFormerOwnerThatGainsAnotherShard(t *testing.T) {
	ownedBy := func(first, second shard.NodeID) *placement.Layout {
		l := newLayout()
		l.Groups[0].Nodes, l.Groups[1].Nodes = []shard.NodeID{first}, []shard.NodeID{second}
		return l
	}
	synctest.Test(t, func(t *testing.T) {
		w, old, next := newWorld(t), ownedBy("n00", "n01"), ownedBy("n01", "n02")
		former, heir := w.maps["n01"], w.maps["n02"]
		heir.Follow(old, next)
		time.Sleep(newsTime - time.Millisecond)
		former.Follow(old, next)
		w.layout.Store(next)
		if !heir.Succession(1, 0).Rank.After(former.Succession(0, 0).Rank) {
			t.Error("the heir would give way, because it had the layout first")
		}
	})
}
