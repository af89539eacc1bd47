package rescue_test

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/knownbug"
	"github.com/cascade-kv/cascade/internal/route"
)

// threeAndTwoSpares returns a cluster of three whose group has room for both spares.
func threeAndTwoSpares(t *testing.T) *devcluster.Cluster {
	t.Parallel()
	return devclustertest.Start(t, devcluster.Options{Nodes: 3, Spares: 2, Shards: shards})
}

func (l *lab) admitSpares() {
	must(l.t, l.Grow())
	l.await("the new nodes to hold the shards", func() bool {
		for _, n := range l.Nodes[3:] {
			if status := l.statusOf(n); status == nil || len(status.Copies) != shards {
				return false
			}
		}
		return true
	})
}

func TestNodesThatJoinStoppedShardsHaveLostNoDisk(t *testing.T) {
	l := load(t, threeAndTwoSpares(t))
	l.healthy()
	for _, n := range l.Nodes {
		n.Kill()
	}
	l.admitSpares()
	l.await("the planner to count on them", func() bool {
		router, err := route.Dial(t.Context(), []string{l.Nodes[3].Addr}, route.Options{})
		must(t, err)
		defer router.Close()
		return len(router.Layout().Newcomers) == 0
	})
	l.cutPower()
	l.start(l.Nodes...)
	l.succeed("recover")
	l.healthy()
}

func TestNodesThatJoinDuringARebuildHaveLostNoDisk(t *testing.T) {
	bug, l := knownbug.Open(t, "new-nodes-in-a-rebuild"), &lab{Cluster: threeAndTwoSpares(t), t: t}
	l.cutPower()
	l.start(l.Nodes[0])
	l.refuse("not rebuilt: 4", "recover")
	l.admitSpares()
	l.start(l.Nodes[1:3]...)
	if out, err := l.cascade("recover"); err != nil {
		bug.Errorf("%v\n%s", err, out)
	}
}
