package cascade_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// The check of the token asks shard 0, which must not hold up the others.
func TestChangesGoOnWhileShardZeroIsDown(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Shards: 2, Followers: devcluster.NoFollowers})
	client := connect(t, cluster.Addr())
	key := "k"
	for n := 0; client.ShardOf(key) == 0; n++ {
		key = fmt.Sprint(n)
	}
	cursor := must(client.Cursor(t.Context()))
	must(client.Put(t.Context(), key, nil))
	down := must(client.Locate(t.Context(), 0))
	for _, id := range append(down.Secondaries, down.Primary) {
		cluster.Node(id).Kill()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for event, err := range client.Changes(ctx, cursor) {
		if err != nil || event.Changes[0].Key != key {
			t.Errorf("got %v, %v", event, err)
		}
		break
	}
}
