package node_test

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestStatusNamesAFollowerThatCanSendOnlyPings(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "held-links-pass-for-healthy", "status does not name")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	follower, problems := statusOfAFollower(t, cluster)

	noError(t, follower.SetFaults(fault.Rules{StallLive: true}))
	const longerThanForADisk = 4 * time.Second
	began := time.Now()
	awaitDisk(t, "the members confirm writes without it", func() bool {
		_, err := client.Put(t.Context(), "k", nil)
		return err == nil && time.Since(began) > longerThanForADisk
	})
	if len(problems()) == 0 {
		bug.Errorf("status does not name %s, which could not replace a member", follower.ID)
	}
}
