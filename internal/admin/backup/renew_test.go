package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func put(t *testing.T, c *Cluster, key string) shard.Position {
	t.Helper()
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: []byte(key), Value: []byte("v")}))
	position, err := c.committed(t.Context(), 0)
	must(t, err)
	return position
}

func TestARestoredClusterGivesOutNoOldPosition(t *testing.T) {
	t.Parallel()
	start := func() *Cluster {
		return connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1}), "")
	}
	old, dir := start(), t.TempDir()
	for i := range 10 {
		put(t, old, fmt.Sprint("before", i))
	}
	_, err := old.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	positions := []shard.Position{put(t, old, "after")}
	for range 2 { // The second time, a position of the first restored cluster is old too.
		c := start()
		_, err := c.Restore(t.Context(), folder(dir), false)
		must(t, err)
		own := put(t, c, "first")
		for i := range 20 {
			put(t, c, fmt.Sprint("new", i))
		}
		for version := range positions[0] {
			if c.write(t.Context(), shard.Op{Kind: shard.OpCheck, Key: []byte("before0"), If: shard.IfVersion, Version: version}) == nil {
				t.Errorf("the old version %d matches a restored row", version)
			}
		}
		for i, position := range positions {
			feed := c.router.Do(t.Context(), &wire.Request{Verb: wire.Follow, After: position, MaxAge: shard.MaxAge}, route.Plan{Timeout: 3 * time.Second})
			if feed.Err == nil || feed.Err.Code != wire.Trimmed && (i == 0 || feed.Err.Code != wire.Behind) {
				t.Errorf("a feed after the old position %d got %d entries and the error %v", position, len(feed.Response.Entries), feed.Err)
			}
		}
		positions = append(positions, own)
	}
}

func TestADeleteIsNotUndoneByARowThatArrivesLater(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	c, dir := connect(t, cluster, ""), t.TempDir()
	rows := table{"{t}a": {value: "old"}, "{t}b": {value: "old"}}
	_, err := c.Import(t.Context(), rows.lines(), 1)
	must(t, err)
	_, err = c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDeleteTag, Key: []byte("t")}))

	// A restore that was killed before its first row.
	killed := begun(t, c, dir)
	must(t, c.renewAll(t.Context(), killed.locks))
	remove := shard.Op{Kind: shard.OpDelete, Key: []byte("{t}a")}
	refused := func() {
		t.Helper()
		c.wantLocked(t, wire.Request{Verb: wire.Change, Write: shard.Write{Ops: []shard.Op{remove}}})
	}
	refused()
	cluster.Node(survey.Shard(t.Context(), c.router, 0).Config(0).Primary().Node).Kill()
	must(t, killed.mark(t.Context())) // Waits for the next primary.
	refused()

	_, err = c.Restore(t.Context(), folder(dir), true)
	must(t, err)
	must(t, c.write(t.Context(), remove))
	exported(t, c).mustEqual(t, table{"{t}b": {value: "old"}})
}

func TestOnlyAnAdminRenewsAndOnlyToARestoresGeneration(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true})
	ask := func(access auth.Access, g shard.Generation) error {
		c := connect(t, cluster, access.String())
		result := c.router.Do(t.Context(), &wire.Request{Verb: wire.Renew, Generation: g}, route.Plan{Node: cluster.Nodes[0].ID})
		if result.Err == nil {
			return nil
		}
		return result.Err
	}
	first := shard.Generation(0).AfterRenewal()
	wantError(t, ask(auth.ReadWrite, first), "NOPERM")
	wantError(t, ask(auth.Admin, first+1), "cannot start generation")
	wantError(t, ask(auth.Admin, shard.MaxGeneration+1), "cannot start generation")
	must(t, ask(auth.Admin, first))
}

func TestARestoreToBeforeAnAcceptedLossStartsAboveThatLoss(t *testing.T) {
	const loss, lost = shard.WallTime(2000), shard.Generation(18)
	later := shard.Point{Position: lost.Origin()}
	s := &source{archive: &archive{Shards: 1, Groups: [][]shard.ID{{0}}}, cut: &cut{At: loss - 1}, replays: make([]replay, 1)}
	s.states = []header{{
		Tails:   map[shard.ID]tail{0: {Log: 2, Last: later, Through: 2 * loss}},
		Catalog: catalog{0: {{Log: 1, From: 1, Until: loss}, {Log: 2, From: loss + 1, Point: later, Part: Part{Position: later.Position}}}},
	}}
	must(t, s.chooseBases())
	if got := s.manifest.renewedGeneration(); got <= lost || s.replays[0].Log != 1 {
		t.Errorf("it starts generation %d, from log %d", got, s.replays[0].Log)
	}
}

func TestARestoredBackupStartsAboveALaterAcceptedLoss(t *testing.T) {
	const lost = shard.Generation(18) // As after a loss of power, with a node silent.
	bug := knownbug.Always(t, "backup-starts-below-a-later-loss", "below the old cluster's")
	backup := Manifest{Shards: []*Part{{Position: 1}}}
	if got := backup.renewedGeneration(); got <= lost {
		bug.Errorf("it starts generation %d, below the old cluster's", got)
	}
}
