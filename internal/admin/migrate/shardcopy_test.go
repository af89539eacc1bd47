package migrate

import (
	"cmp"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// The key is renewed while its shard is being read, and the read outlasts the key's earlier deadline.
func TestOneMoreReadOfItsShardMendsAShortLivedKey(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "short-lived-key-keeps-live-copy-behind", "must be read yet again")
	ctx := t.Context()
	open := func(addr string) *backup.Cluster {
		router, err := route.Dial(ctx, []string{addr}, route.Options{})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { router.Close() })
		return backup.New(router, io.Discard)
	}
	addr := startCluster(t)
	client, source, target := dial(t, addr), open(addr), open(startCluster(t))
	job := newJob(Options{Shards: target.Shards(), Commit: target.Commit}, 1)
	s := &shardCopy{clusterCopy: &clusterCopy{job: job, source: Cascade{Cluster: source}}, outdated: map[string]bool{"limit": true}}
	s.shards = []*shardCopy{s}

	write(t, client, "HSET limit large "+strings.Repeat("x", 4<<10), "PEXPIRE limit 1500")
	err := source.WithRows(ctx, s.id, func(rows *backup.Rows) error {
		write(t, client, "PEXPIRE limit 3600000", "HSET limit next 1")
		s.last = rows.Point
		return cmp.Or(clock.Sleep(ctx, 2*time.Second), s.copyOutdated(ctx, rows))
	})
	if err == nil {
		err = s.catchUp(ctx, 0, func(entries []shard.Entry) error { return s.apply(ctx, entries) })
	}
	if err != nil {
		t.Fatal(err)
	}
	if len(s.outdated) > 0 {
		bug.Errorf("the whole shard must be read yet again, for %v", s.outdated)
	}
}
