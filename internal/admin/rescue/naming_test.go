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

// The primary proposes a joiner as the store goes down, so it vouches for no run until that swap is settled.
func TestAPrimaryMayDieJustAfterTheSwapThatAwaitedTheStore(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: shards, SyncSets: 1}))
	l.healthy()
	members := shard.Nodes(l.survey().Config(0).Members)
	primary, dead := l.Node(members[0]), l.Node(members[shard.MinSet])
	followers := slices.DeleteFunc(slices.Clone(l.Nodes), func(n *devcluster.Node) bool { return slices.Contains(members, n.ID) })
	withoutFollowers := func(do func()) {
		for _, n := range followers {
			n.Pause()
			defer n.Resume()
		}
		do()
	}
	withoutFollowers(func() { // So the joiner is ready just after the store's last answer.
		dead.Kill()
		time.Sleep(time.Second)
		l.Controls[0].Kill()
	})
	time.Sleep(time.Second)
	withoutFollowers(func() { // So the vouch comes before the swap.
		must(t, l.Controls[0].Restart())
		time.Sleep(control.VouchGrace + time.Second/2)
	})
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
