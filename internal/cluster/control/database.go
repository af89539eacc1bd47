package control

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/cascade-kv/cascade/internal/storage/folder"
)

var errDamagedDatabase = errors.New("this member's database is damaged")

// checkDatabase reads the database before etcd does. etcd meets damage with a panic, on a goroutine that nobody can guard.
func (m Member) checkDatabase() error {
	info, err := os.Stat(m.database())
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 { // etcd makes a new one.
		return nil
	}
	switch err := readDatabase(m.database()); {
	case err == nil:
		return nil
	case errors.Is(err, bolterrors.ErrTimeout) || !folder.IsDamage(err):
		return fmt.Errorf("read %s: %w", m.database(), err)
	default:
		return fmt.Errorf("%w (%s: %w); start it again with an empty folder, and it will catch up from the others; "+
			"if it is the only member, or most are damaged, %s", errDamagedDatabase, m.database(), err, rebuildAdvice)
	}
}

func readDatabase(path string) (err error) {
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
	return db.View(func(tx *bbolt.Tx) error { return tx.ForEach(readBucket) })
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
