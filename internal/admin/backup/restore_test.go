package backup

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

type closingConn struct {
	net.Conn
	closed func()
}

func (c closingConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

func TestOldDataNeverPassesForNew(t *testing.T) {
	t.Parallel()
	c, dir := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), ""), t.TempDir()
	old := table{"{t}a": {value: "old"}, "{t}b": {value: "old"}}
	_, err := c.Import(t.Context(), old.lines(), 1)
	must(t, err)
	_, err = c.Backup(t.Context(), depot.Folder(dir), true)
	must(t, err)
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDeleteTag, Key: []byte("t")}))

	t.Run("a finished backup is not resumed", func(t *testing.T) {
		_, err := c.Backup(t.Context(), depot.Folder(dir), true)
		wantError(t, err, "was finished at")
		saved(t, dir).mustEqual(t, old)
	})
	t.Run("a restore keeps a write that came after its check for data", func(t *testing.T) {
		late := sync.OnceFunc(func() {
			if _, err := c.Import(t.Context(), table{"{t}a": {value: "live"}}.lines(), 1); err != nil {
				t.Error(err)
			}
		})
		restorer := New(c.router, c.progress)
		restorer.dial = func(ctx context.Context, donor shard.NodeID) (net.Conn, error) {
			conn, err := c.dial(ctx, donor)
			return closingConn{conn, late}, err
		}
		done, err := restorer.Restore(t.Context(), folder(dir), false)
		must(t, err)
		exported(t, c).mustEqual(t, table{"{t}a": {value: "live"}, "{t}b": {value: "old"}})
		if done.Kept != 1 {
			t.Errorf("got %+v, want one key kept", done)
		}
	})
}

// The nodes have so little memory that they flush many runs of rows.
func TestEveryCopyHasARestoreInWhichNodesDie(t *testing.T) {
	t.Parallel()
	cluster, dir := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 2, Memory: 160 << 20}), t.TempDir()
	writeUsers(t, dir, 30, 2)
	c := connect(t, cluster, "")
	must(t, c.BeginRestore(t.Context(), folder(dir), false))
	begun, err := c.committed(t.Context(), 0)
	must(t, err)
	var restoring errgroup.Group
	restoring.Go(func() error { _, err := c.Restore(t.Context(), folder(dir), true); return err })
	awaitThat(t, "half of the rows are stored", func() bool { at, _ := c.committed(t.Context(), 0); return at > begun+50 })
	victim := primaryOf(t, cluster, c, 0)
	victim.Kill()
	must(t, errors.Join(victim.Restart(), restoring.Wait()))
	wiped := cluster.Nodes[(slices.Index(cluster.Nodes, victim)+1)%len(cluster.Nodes)]
	wiped.Kill()
	must(t, errors.Join(os.RemoveAll(wiped.Dir), wiped.Restart()))
	for id := range shard.ID(c.shards) {
		packed, err := os.ReadFile(partPath(dir, id))
		must(t, err)
		want, err := unpacker().DecodeAll(packed, nil)
		must(t, err)
		head, err := c.committed(t.Context(), id)
		must(t, err)
		for _, node := range cluster.Nodes {
			var lines []byte
			await(t, func() error {
				lines = lines[:0]
				_, err := c.readFrom(t.Context(), node.ID, id, head, visitor(func(it item) error { lines = appendLine(lines, it); return nil }))
				return err
			})
			if !bytes.Equal(lines, want) {
				t.Errorf("shard %d on %s differs from the backup: it has %d of %d bytes", id, node.ID, len(lines), len(want))
			}
		}
	}
}

func TestARestoreByGroupsLocksNothingForADamagedBackup(t *testing.T) {
	t.Parallel()
	c, dir := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2}), ""), t.TempDir()
	writeUsers(t, dir, 1, 2)
	must(t, os.Truncate(partPath(dir, 1), 10))
	wantError(t, c.BeginRestore(t.Context(), folder(dir), false), "damaged")
	exported(t, c).mustEqual(t, table{})
}
