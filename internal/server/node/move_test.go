package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/wal"
)

// The logs are trimmed first, so the new nodes start from snapshots.
func TestWatchResumesFromBeforeAMove(t *testing.T) {
	t.Parallel()
	followers := func(at cascade.Location) []shard.NodeID { return at.Followers }
	t.Run("from a member", func(t *testing.T) { watchAcrossAMove(t, shard.FullSet, followers) })
	t.Run("from a follower that has lost its log", func(t *testing.T) { watchAcrossAMove(t, shard.FullSet+1, followers) })
}

func TestWatchResumesAfterAMoveIfOnlyThePrimaryHadTheLog(t *testing.T) {
	t.Parallel()
	watchAcrossAMove(t, shard.FullSet, func(at cascade.Location) []shard.NodeID { return at.Secondaries })
}

// watchAcrossAMove first empties some nodes, one by one.
func watchAcrossAMove(t *testing.T, nodes int, emptied func(cascade.Location) []shard.NodeID) {
	const shards, watched = 8, 20
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: nodes, Spares: nodes, Shards: shards, KeepLog: time.Second})
	client, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer client.Close()
	put := func(tag string, value []byte) cascade.Written {
		w, err := client.Put(ctx, "{"+tag+"}k", value)
		noError(t, err)
		return w
	}
	filler := make([]byte, shard.MaxValueBytes)
	for i := range (wal.DefaultBudget + wal.DefaultBudget/4) / len(filler) {
		put(tagIn(shard.ID(i%shards), shards), filler)
	}
	var feeds [shards]cascade.Feed
	for id := range shard.ID(shards) {
		tag := tagIn(id, shards)
		feeds[id] = cascade.Feed{Tag: tag, After: put(tag, nil).Position}
		for i := range watched {
			put(tag, fmt.Append(nil, i))
		}
	}
	at, err := client.Locate(ctx, 0)
	noError(t, err)
	for _, id := range emptied(at) {
		n := cluster.Node(id)
		n.Kill()
		noError(t, errors.Join(os.RemoveAll(n.Dir), n.Restart()))
		devclustertest.WaitReady(t, cluster)
	}

	store, err := control.Dial(control.Options{Endpoints: cluster.ControlAddrs})
	noError(t, err)
	defer store.Close()
	noError(t, cluster.Grow())
	moved := -1
	for ; moved < 0; time.Sleep(100 * time.Millisecond) {
		l, err := store.Order(ctx, func(l *placement.Layout) error { l.Policy.Rate = 1 << 30; return nil })
		noError(t, err)
		moved = slices.IndexFunc(l.Homes, func(h placement.Home) bool { return h.Group == 1 && h.Move.Stage == "" })
	}
	client, err = cascade.Dial(ctx, cluster.Nodes[nodes].Addr, cascade.Options{}) // It knows only the new nodes for that shard.
	noError(t, err)
	defer client.Close()
	seen := 0
	for event, err := range client.Watch(ctx, feeds[moved]) {
		if err != nil {
			t.Fatal(err)
		}
		if string(event.Changes[0].Value) != fmt.Sprint(seen) {
			t.Fatalf("event %d is %+v", seen, event)
		}
		if seen++; seen == watched {
			break
		}
	}
	for _, err := range client.Watch(ctx, cascade.Feed{Tag: feeds[moved].Tag}) {
		if err == nil {
			t.Error("the log was never trimmed, so the move took no snapshot")
		}
		break
	}
}

func tagIn(id shard.ID, shards int) string {
	for i := 0; ; i++ {
		if tag := fmt.Sprint(i); shard.OfTag([]byte(tag), shards) == id {
			return tag
		}
	}
}
