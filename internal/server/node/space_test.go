package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// awaitDisk polls until a node's disk has had the effect that a test wants.
var awaitDisk = wait.Poll{Every: 50 * time.Millisecond, For: 30 * time.Second}.Until

// statusOfAFollower finds a node that is no member of the first shard. It also returns a function that asks which
// problems status has with that node.
func statusOfAFollower(t *testing.T, cluster *devcluster.Cluster) (*devcluster.Node, func() []survey.Problem) {
	t.Helper()
	router, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	noError(t, err)
	t.Cleanup(func() { router.Close() })
	nodes := router.Layout().Holders(0)
	config := survey.Ask(t.Context(), router, nodes).Config(0)
	follower := nodes[slices.IndexFunc(nodes, func(id shard.NodeID) bool { _, member := config.Listed(id); return !member })]
	return cluster.Node(follower), func() []survey.Problem {
		all := survey.Ask(t.Context(), router, nodes).Problems()
		return slices.DeleteFunc(all, func(p survey.Problem) bool { return !slices.Contains(p.Nodes, follower) })
	}
}

func TestStatusTellsOfADiskThatHasStalled(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Memory: 32 << 20, Faults: true})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	follower, problems := statusOfAFollower(t, cluster)
	says := func(words string) bool {
		return slices.ContainsFunc(problems(), func(p survey.Problem) bool { return strings.Contains(p.What, words) })
	}
	stalled := func() bool { return says("far behind") }
	overdue := func() bool { return says("not finished a sync") }

	noError(t, follower.SetFaults(fault.Rules{DiskDelay: time.Hour}))
	awaitDisk(t, "status names the disk under a light load", func() bool {
		_, err := client.Put(t.Context(), "small", nil)
		return err == nil && overdue()
	})
	for i := 0; i < 32; {
		if _, err := client.Put(t.Context(), fmt.Sprint(i), make([]byte, 256<<10)); err == nil {
			i++
		} else if !errors.Is(err, cascade.ErrOverloaded) {
			t.Fatal(err)
		}
	}
	awaitDisk(t, "status names the stall", stalled)
	noError(t, follower.SetFaults(fault.Rules{}))
	awaitDisk(t, "status drops it", func() bool { return !stalled() && !overdue() })
}

func TestANodeThatStartsWithoutRoomWaitsForSome(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	node := cluster.Nodes[0]
	node.Kill()
	noError(t, node.SetFaults(fault.Rules{DiskFull: true}))
	noError(t, node.Restart())
	awaitDisk(t, "the node says that it waits", func() bool { return strings.Contains(node.LogTail(), "waits for room") })
	noError(t, node.SetFaults(fault.Rules{}))
	devclustertest.WaitReady(t, cluster)
	noError(t, cluster.Crashes())
}

func TestStatusNamesAMembersSlowSync(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	router, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	noError(t, err)
	defer router.Close()
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	for _, node := range cluster.Nodes { // All alike, so that none is replaced.
		noError(t, node.SetFaults(fault.Rules{DiskDelay: 1100 * time.Millisecond}))
	}
	awaitDisk(t, "status names the sync", func() bool {
		_, _ = client.Put(t.Context(), "k", nil)
		problems := survey.Ask(t.Context(), router, router.Layout().Holders(0)).Problems()
		return slices.ContainsFunc(problems, func(p survey.Problem) bool { return strings.Contains(p.What, "a sync of the log has lately taken") })
	})
}
