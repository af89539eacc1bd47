package control

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/cascade-kv/cascade/internal/storage/folder"
)

var errDamagedDatabase = errors.New("this member's database is damaged")

// checkDatabase reads the database before etcd does, and returns the tallies that hold for it. etcd serves a
// damaged value, and meets a damaged page with a panic, on a goroutine that nobody can guard.
func (m Member) checkDatabase() (checked tallies, err error) {
	if m.lacksDatabase() {
		return nil, nil
	}
	err = readDatabase(m.database(), func(tx *bbolt.Tx) (err error) {
		if err = tx.ForEach(readBucket); err == nil {
			checked, err = checkValues(tx, m.savedTallies())
		}
		return err
	})
	switch {
	case err == nil:
		return checked, nil
	case errors.Is(err, bolterrors.ErrTimeout) || !folder.IsDamage(err):
		return nil, fmt.Errorf("read %s: %w", m.database(), err)
	default:
		return nil, m.damaged(err)
	}
}

// lacksDatabase reports that etcd will make a new one.
func (m Member) lacksDatabase() bool {
	info, err := os.Stat(m.database())
	return errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0
}

// appliedIndex returns the last entry of the Raft log that the database holds.
func (m Member) appliedIndex() (index uint64, err error) {
	if m.lacksDatabase() {
		return 0, nil
	}
	err = readDatabase(m.database(), func(tx *bbolt.Tx) error {
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil && meta.Get(schema.MetaConsistentIndexKeyName) != nil {
			index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		}
		return nil
	})
	return index, err
}

func (m Member) damaged(cause error) error {
	return fmt.Errorf("%w (%s: %w); start it again with an empty folder, and it will catch up from the others; "+
		"if it is the only member, or most are damaged, %s", errDamagedDatabase, m.database(), cause, rebuildAdvice)
}

func readDatabase(path string, read func(*bbolt.Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // The file is mapped, and may have been cut short.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a page cannot be read: %v", cause)
		}
	}()
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: databasePatience})
	if err != nil {
		return err
	}
	defer db.Close()
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return db.View(func(tx *bbolt.Tx) error {
		if err := checkPages(tx, file); err != nil {
			return err
		}
		return read(tx)
	})
}

// readBucket requires the keys to rise, and a search to find each.
func readBucket(name []byte, bucket *bbolt.Bucket) error {
	var last []byte
	search := bucket.Cursor()
	return bucket.ForEach(func(key, _ []byte) error {
		if found, _ := search.Seek(key); !bytes.Equal(found, key) || bytes.Compare(key, last) <= 0 {
			return fmt.Errorf("the keys of %.20q are out of order", name)
		}
		last = key
		return nil
	})
}

// checkValues compares the keys with the last tally that the database has reached, unless that revision is compacted.
// Later tallies are dropped: after a crash they come back from the log, and after a rollback they do not hold.
func checkValues(tx *bbolt.Tx, saved tallies) (tallies, error) {
	changes, meta := tx.Bucket(schema.Key.Name()), tx.Bucket(schema.Meta.Name())
	if changes == nil || meta == nil {
		return nil, nil
	}
	newest, _ := changes.Cursor().Last()
	saved = saved.upTo(revisionOf(newest))
	want := saved.last()
	if want.Revision < revisionOf(meta.Get(schema.ScheduledCompactKeyName)) {
		return nil, nil
	}
	found, cursor := ledger{keys: map[string]imprint{}}, changes.Cursor()
	for at, change := cursor.First(); at != nil && revisionOf(at) <= want.Revision; at, change = cursor.Next() {
		event := &mvccpb.Event{Kv: new(mvccpb.KeyValue)}
		if err := proto.Unmarshal(change, event.Kv); err != nil {
			return nil, err
		}
		if mvcc.IsTombstone(at) {
			event.Type, event.Kv.ModRevision = mvccpb.Event_DELETE, revisionOf(at)
		}
		found.enter([]*mvccpb.Event{event})
	}
	if found.latest().Sum != want.Sum {
		return nil, errAltered
	}
	return saved, nil
}

// revisionOf decodes one as the database stores it. Nothing is zero.
func revisionOf(stored []byte) int64 {
	if stored == nil {
		return 0
	}
	return mvcc.BytesToRev(stored).Main
}
