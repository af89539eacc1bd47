package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestStatusNamesAFollowerThatCanSendOnlyPings(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "held-links-pass-for-healthy", "status does not name")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	router, err := route.Dial(t.Context(), cluster.Addrs(), route.Options{})
	noError(t, err)
	defer router.Close()
	nodes := router.Layout().Holders(0)
	config := survey.Ask(t.Context(), router, nodes).Config(0)
	follower := nodes[slices.IndexFunc(nodes, func(id shard.NodeID) bool { _, member := config.Listed(id); return !member })]

	noError(t, cluster.Node(follower).SetFaults(fault.Rules{StallLive: true}))
	const longerThanForADisk = 4 * time.Second
	began := time.Now()
	awaitDisk(t, "the members confirm writes without it", func() bool {
		_, err := client.Put(t.Context(), "k", nil)
		return err == nil && time.Since(began) > longerThanForADisk
	})
	problems := survey.Ask(t.Context(), router, nodes).Problems()
	if !slices.ContainsFunc(problems, func(p survey.Problem) bool { return slices.Contains(p.Nodes, follower) }) {
		bug.Errorf("status does not name %s, which could not replace a member: %v", follower, problems)
	}
}
