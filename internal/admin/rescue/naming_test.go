package rescue_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// The primary proposes a joiner while the store is down, so it vouches for no run until that swap is settled.
func TestAPrimaryMayDieJustAfterTheSwapThatAwaitedTheStore(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: shards, SyncSets: 1}))
	l.healthy()
	members := shard.Nodes(l.survey().Config(0).Members)
	primary, dead := l.Node(members[0]), l.Node(members[shard.MinSet])
	followers := slices.DeleteFunc(slices.Clone(l.Nodes), func(n *devcluster.Node) bool { return slices.Contains(members, n.ID) })
	l.Controls[0].Kill()
	dead.Kill()
	time.Sleep(control.VouchGrace)

	for _, n := range followers { // So the vouch comes before the swap.
		n.Pause()
	}
	must(t, l.Controls[0].Restart())
	time.Sleep(2 * control.VouchGrace)
	for _, n := range followers {
		n.Resume()
	}
	l.await("the dead member's replacement", func() bool {
		s := l.survey()
		for id := range shard.ID(shards) {
			if _, listed := s.Config(id).Listed(dead.ID); listed || len(s.Config(id).Members) < shard.FullSet {
				return false
			}
		}
		return true
	})
	l.writesGoOn()
	primary.Kill()
	l.writesGoOn()
}
