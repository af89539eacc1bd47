package control

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

func TestASnapshotOutlastsALossOfPowerThatUndoesItsRename(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	for i := range s.servers {
		<-s.servers[i].Load().ApplyWait(firstSnapshotAt)
	}
	s.stop(2)
	s.members[2].Dir = t.TempDir()
	s.start(2)
	s.awaitWhole()
	s.stop(2)

	// The old database had no keys, and has been given the new one's index.
	m := s.members[2]
	logged, err := wal.ValidSnapshotEntries(zap.NewNop(), m.data("wal"))
	must(t, err)
	installed, err := os.ReadFile(m.database())
	must(t, err)
	must(t, os.WriteFile(m.data("snap", fmt.Sprintf("%016x.snap.db", logged[len(logged)-1].GetIndex())), installed, 0o600))
	old, err := bbolt.Open(m.database(), 0o600, nil)
	must(t, err)
	must(t, errors.Join(old.Update(func(tx *bbolt.Tx) error { return tx.DeleteBucket(schema.Key.Name()) }), old.Close()))

	s.start(2)
	c := s.dial(2)
	eventually(t, func() error {
		known := registered(t, c)
		if s.logged(2, "sets its data aside") {
			t.Fatal("the member has started on its old database")
		}
		if !known["n10"] {
			return fmt.Errorf("the member has the nodes %v", known)
		}
		return nil
	})
}
