package cascade_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// The nodes are stopped in order, so that the value is only on their disks. They are then killed, so that they replay the new lifetimes.
func TestANewLifetimeKeepsItsValueOnEveryCopy(t *testing.T) {
	const key = "{u}session"
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, GatewaysPerRegion: 1})
	client, ctx := connect(t, entrance(cluster)), t.Context()
	value, until := bytes.Repeat([]byte("0123456789"), 20_000), time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
	stored := must(client.Put(ctx, key, value))
	restartAll := func(stop func(*devcluster.Process)) {
		for _, n := range cluster.Nodes {
			stop(n.Process)
			check(n.Restart())
			devclustertest.WaitReady(t, cluster)
		}
	}
	restartAll((*devcluster.Process).Terminate)

	server := redis.NewClient(&redis.Options{Addr: entrance(cluster)})
	defer server.Close()
	check(server.Expire(ctx, key, time.Hour).Err())
	check(server.Persist(ctx, key).Err())
	if got := must(server.GetEx(ctx, key, time.Hour).Bytes()); !bytes.Equal(got, value) {
		t.Errorf("GETEX got %d bytes", len(got))
	}
	last := must(client.Expire(ctx, key, cascade.ExpiresAt(until)))

	var changes []cascade.Change
	for event, err := range client.Watch(ctx, cascade.Feed{Tag: "u", After: stored.Position}) {
		check(err)
		if changes = append(changes, event.Changes...); event.Position == last.Position {
			break
		}
	}
	carriesValue := func(c cascade.Change) bool { return c.Kind != cascade.ExpiryChanged || c.Key != key || c.Value != nil }
	if len(changes) != 4 || slices.ContainsFunc(changes, carriesValue) || !changes[1].ExpiresAt.IsZero() || !changes[3].ExpiresAt.Equal(until) {
		t.Errorf("the feed has %.100v", changes)
	}
	page := must(server.Do(ctx, "CS.CHANGES", "TAG", "u", "AFTER", uint64(last.Position-1)).Slice())
	want := []any{int64(last.Position), "expire", key, nil, until.UnixMilli()}
	if got := page[0].([]any)[0].([]any); !slices.Equal(got, want) {
		t.Errorf("CS.CHANGES has %.100v, want %v", got, want)
	}

	direct := connect(t, cluster.Addr())
	wantEverywhere := func() {
		for _, n := range cluster.Nodes {
			item := must(direct.Get(ctx, key, cascade.Local(n.ID), cascade.MaxAge(0)))
			page := must(direct.Scan(ctx, cascade.Range{Prefix: "{u}"}, cascade.Local(n.ID), cascade.MaxAge(0)))
			for _, row := range append(page.Rows, item.Row) {
				if len(page.Rows) != 1 || !bytes.Equal(row.Value, value) || row.Version != last.Position || !row.ExpiresAt.Equal(until) {
					t.Errorf("%s has %d bytes at version %d until %v", n.ID, len(row.Value), row.Version, row.ExpiresAt)
				}
			}
		}
	}
	wantEverywhere()
	restartAll((*devcluster.Process).Kill)
	wantEverywhere()
	restartAll((*devcluster.Process).Terminate)
	wantEverywhere()
}
