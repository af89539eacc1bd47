package node_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/wal"
)

func TestWatchResumesAfterEachMachineIsReplaced(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "replaced-machines-drop-the-past", "TRIMMED")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: shard.FullSet, Shards: 1, KeepLog: time.Second})
	client, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	filler, last := make([]byte, shard.MaxValueBytes), cascade.Written{}
	for range (wal.DefaultBudget + wal.DefaultBudget/4) / len(filler) { // So that the emptied nodes start from snapshots.
		last, err = client.Put(ctx, "filler", filler)
		noError(t, err)
	}
	_, err = client.Put(ctx, "{t}k", nil)
	noError(t, err)
	for _, n := range cluster.Nodes {
		n.Terminate()
		noError(t, errors.Join(os.RemoveAll(n.Dir), n.Restart()))
		devclustertest.WaitReady(t, cluster)
	}
	for _, err := range client.Watch(ctx, cascade.Feed{Tag: "t", After: last.Position}) {
		if err != nil {
			bug.Error(err)
		}
		break
	}
}
