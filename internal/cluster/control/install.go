package control

import (
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// finishInstall puts the leader's snapshot in the database's place, if the log goes on from one that is still there.
//
// etcd does not sync that rename, and meanwhile stamps the old database with the snapshot's index. After a
// loss of power it would take the old one for current. If the database has the snapshot already, the log brings back the rest.
func (m Member) finishInstall() error {
	if received, err := fs.Glob(os.DirFS(m.data("snap")), "*.snap.db"); err == nil && len(received) == 0 {
		return nil // This spares a start a pass over the whole log.
	}
	quiet := zap.NewNop()
	logged, err := wal.ValidSnapshotEntries(quiet, m.data("wal"))
	if err != nil || len(logged) == 0 {
		return nil // etcd makes the same call, and says what is wrong.
	}
	received, err := snap.New(quiet, m.data("snap")).DBFilePath(logged[len(logged)-1].GetIndex())
	if errors.Is(err, snap.ErrNoDBSnapshot) {
		return nil
	}
	// The tallies are those of the old database.
	if err = errors.Join(err, os.RemoveAll(m.data(talliesFile)), durable.SyncDir(vfs.Default, m.data())); err != nil {
		return err
	}
	return errors.Join(os.Rename(received, m.database()), durable.SyncDir(vfs.Default, m.data("snap")))
}
