package control

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
)

// FuzzDatabase overwrites part of a page of a member's database. The check then passes it, or says that it is damaged.
func FuzzDatabase(f *testing.F) {
	sound, page := smallDatabase(f), os.Getpagesize()
	for which := range uint8(len(sound) / page) {
		const kindAt, firstChildAt = 8, 24
		f.Add(which, uint16(kindAt), []byte{0xff})
		f.Add(which, uint16(firstChildAt), []byte{which}) // A branch then leads to itself.
	}
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, junk []byte) {
		m, damaged := Member{Dir: t.TempDir()}, slices.Clone(sound)
		copy(damaged[(int(which)*page+int(offset)%page)%len(damaged):], junk)
		must(t, errors.Join(os.MkdirAll(m.data("snap"), 0o700), os.WriteFile(m.database(), damaged, 0o600), os.WriteFile(m.data(talliesFile), junk, 0o600)))
		if _, err := m.checkDatabase(); err != nil && !errors.Is(err, errDamagedDatabase) {
			t.Error(err)
		}
	})
}

// smallDatabase has one bucket, with a branch page above a few leaves.
func smallDatabase(t testing.TB) []byte {
	path := t.TempDir() + "/db"
	db, err := bbolt.Open(path, 0o600, nil)
	must(t, err)
	must(t, db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucket([]byte("rows"))
		for i := 0; i < 8 && err == nil; i++ {
			err = bucket.Put(fmt.Append(nil, i), make([]byte, os.Getpagesize()/4))
		}
		return err
	}))
	var size int64
	must(t, errors.Join(db.View(func(tx *bbolt.Tx) error { size = tx.Size(); return nil }), db.Close()))
	sound, err := os.ReadFile(path)
	must(t, err)
	return sound[:size]
}
