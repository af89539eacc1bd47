package node_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestStatusNamesAFollowerThatCanSendOnlyPings(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	follower, problems := statusOfAFollower(t, cluster)
	named := func() bool {
		return slices.ContainsFunc(problems(), func(p survey.Problem) bool { return strings.Contains(p.What, "can send pings, but") })
	}
	noError(t, follower.SetFaults(fault.Rules{StallLive: true}))
	awaitDisk(t, "status names the follower", named)
	noError(t, follower.SetFaults(fault.Rules{}))
	awaitDisk(t, "status names it no more", func() bool { return !named() })
}
