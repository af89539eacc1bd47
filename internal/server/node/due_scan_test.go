package node

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

func TestAScanAsksForABatchOfTheDeletesInItsWay(t *testing.T) {
	const rows, live = 1500, 300
	store, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", Memory: state.MinMemory})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var last shard.Point
	for i := range rows {
		put := shard.Effect{Kind: shard.Put, Key: fmt.Appendf(nil, "{t}%04d", i), ExpiresAt: 5}
		if i == live {
			put.ExpiresAt = 50
		}
		e := shard.Draft{Epoch: 1, Effects: []shard.Effect{put}}.After(last)
		if last, err = e.Point, store.Apply(0, []shard.Entry{e}); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		scan shard.Range
		want int
	}{
		{shard.Range{Limit: 1}, live},
		{shard.Range{Limit: 2}, shard.MaxBatchKeys - 1},
		{shard.Range{Limit: 1, Reverse: true}, shard.MaxBatchKeys},
	} {
		c.scan.Prefix = []byte("{t}")
		if due := dueInTheWay(store, 0, c.scan, 10); len(due) != c.want {
			t.Errorf("%+v asks for %d deletes, want %d", c.scan, len(due), c.want)
		}
	}
}
