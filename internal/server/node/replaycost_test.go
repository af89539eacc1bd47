//go:build faults

package node_test

import (
	"crypto/rand"
	"errors"
	"os"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAnEmptiedFollowerTakesASnapshotThatIsCheaperThanTheLog(t *testing.T) {
	const writes = 48
	s := startWithSmallDisks(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	for _, n := range s.Nodes {
		noError(t, n.SetFaults(fault.Rules{})) // A small disk would keep no long log.
	}
	value := make([]byte, shard.MaxValueBytes)
	_, _ = rand.Read(value)
	for range writes {
		_, err := s.client.Put(t.Context(), "k", value)
		noError(t, err)
	}
	node := s.lastFollower()
	// Its parent weighs its log only every second or two. A follower that has a snapshot no longer has the log.
	awaitDisk(t, "an emptied follower took a snapshot", func() bool {
		node.Kill()
		noError(t, errors.Join(os.RemoveAll(node.Dir), node.Restart()))
		var status *wire.NodeStatus
		awaitDisk(t, "the follower served", func() bool {
			status = survey.Ask(t.Context(), s.router, []shard.NodeID{node.ID}).Status[node.ID]
			return status != nil && len(status.Copies) > 0 && status.Copies[0].Serving
		})
		return status.Counts.Snapshots == 1 && status.Counts.TreeBytes < writes/4*shard.MaxValueBytes
	})
}
