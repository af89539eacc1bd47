package backup

import (
	"context"
	"net"
	"sync"
	"testing"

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
