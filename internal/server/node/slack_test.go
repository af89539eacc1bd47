package node

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
)

func TestOnlyALargeRebuildFromANodeWithReadersIsPaced(t *testing.T) {
	const large, small = 0, 1
	store, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state"})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	value := make([]byte, shard.MaxValueBytes)
	for i := 0; i <= largeShardBytes/len(value) && err == nil; i++ {
		rand.Read(value)
		last, _ := store.Applied(large)
		err = store.Apply(large, []shard.Entry{(&shard.Draft{Epoch: 1, Effects: []shard.Effect{{Kind: shard.Put, Key: []byte{byte(i)}, Value: value}}}).After(last)})
	}
	if err != nil || store.Flush() != nil {
		t.Fatal("cannot store the shard:", err)
	}
	s := &snapshots{node: &node{storage: storage{state: store}}}
	s.node.slack = s.node.newSlack()
	s.giving.Store(4)
	for _, c := range []struct {
		id        shard.ID
		reads     uint64
		own, want int64
	}{
		{large, 1e9, 0, rebuildFactor * placement.DefaultRate / 4},
		{large, 0, 0, 0},
		{small, 1e9, 0, 0},
		{large, 1e9, transfer.Urgent, transfer.Urgent},
		{large, 1e9, 1 << 30, 1 << 30},
	} {
		pace := s.sparingReaders(func(shard.ID) int64 { return c.own })
		if s.node.reads.served.Add(c.reads); pace(c.id) != c.want {
			t.Errorf("%+v: got %d", c, pace(c.id))
		}
	}
}
