package rescue_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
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
	l.succeed("recover", "--no-other-nodes")
	l.healthy()
}

func TestNodesThatJoinDuringARebuildHaveLostNoDisk(t *testing.T) {
	l := load(t, threeAndTwoSpares(t))
	l.healthy()
	l.cutPower()
	l.start(l.Nodes[0])
	l.refuse("not rebuilt: 4", "recover")
	l.admitSpares()
	l.start(l.Nodes[1:3]...)
	l.succeed("recover", "--no-other-nodes")
	l.healthy()
}

// The primary and two new nodes confirm writes alone. The other members have witnessed their arrival, and missed their layout.
func TestAMemberThatNoLayoutHasIsWaitedFor(t *testing.T) {
	t.Parallel()
	l := load(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Spares: 2, Shards: 1, Faults: true}))
	l.healthy()
	primary := l.primary()
	others := slices.DeleteFunc(slices.Clone(l.Nodes[:3]), func(n *devcluster.Node) bool { return n == primary })
	for _, n := range others {
		must(t, n.SetFaults(fault.Rules{NoControl: true}))
		l.await("the cut", func() bool { status := l.statusOf(n); return status != nil && status.Store.Cut })
	}
	must(t, l.Grow())
	joiners := l.Nodes[3:]
	store, err := control.Dial(control.Options{Endpoints: l.ControlAddrs, Cluster: l.survey().Layout.Cluster})
	must(t, err)
	defer store.Close()
	l.await("the new witnesses", func() bool {
		lists, err := store.ReadWitnesses(t.Context(), []shard.ID{0})
		return err == nil && len(lists[0].Nodes) == len(l.Nodes)
	})
	l.writesGoOn()
	for _, n := range others {
		n.Pause()
	}
	for _, n := range others {
		n.Kill()
		must(t, n.SetFaults(fault.Rules{}))
	}
	l.writesGoOn()
	l.cutPower()
	must(t, os.RemoveAll(primary.Dir))

	l.start(others...)
	l.refuse(fmt.Sprint(joiners[0].ID, " ", joiners[1].ID, " alone"), "recover", "--members-stopped")
	must(t, primary.Restart())
	l.start(joiners...)
	l.succeed("recover", "--members-stopped", "--no-other-nodes")
	l.healthy()
}
