package state

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

// FuzzStoredFile overwrites part of a file of the state. No read may give a wrong row.
func FuzzStoredFile(f *testing.F) {
	for which := range uint8(8) {
		f.Add(which, uint16(which)*9, []byte{0xff, 0})
	}
	f.Fuzz(func(t *testing.T, which uint8, back uint16, junk []byte) {
		fs := filled(t)
		names := files(t, fs, "")
		name := names[int(which)%len(names)]
		data := readFile(t, fs, name)
		copy(data[len(data)-int(back)%(len(data)+1):], junk)
		writeFile(t, fs, name, data)
		openDamaged(t, fs, "junk in "+name)
	})
}

// FuzzSnapshot installs any chunk. One that is accepted must break no later read or write.
func FuzzSnapshot(f *testing.F) {
	donor := openSound(f, vfs.NewMem())
	write(f, donor, 0, put("a", "1"), put("{t}b", "2"), shard.Effect{Kind: shard.Put, Key: []byte("c"), ExpiresAt: 5})
	write(f, donor, 0, newCollection("{t}h", 2)...)
	snap, err := donor.Snapshot(0)
	check(f, err)
	sound, _, err := snap.Read(nil, nil, math.MaxInt32)
	check(f, errors.Join(err, snap.Close(), donor.Close()))
	f.Add(sound, false)
	f.Add(appendPair([]byte{changePiece}, appendRowKey(nil, 0, []byte("a")), []byte{setMark, 1, 0}), true)
	f.Add([]byte{filePiece, 0, 0, 1, 0}, true)
	f.Fuzz(func(t *testing.T, chunk []byte, shipped bool) {
		if !shipped && NewRowReader(0, snap.Point.Position, func(shard.Row) error { return nil }).Add(chunk) != nil {
			return
		}
		s := openSpacious(t, nil)
		begin := s.BeginInstall
		if shipped {
			begin = s.BeginShipment
		}
		in := begin(0, snap.Point, snap.Time)
		defer in.Close()
		if err := errors.Join(in.Add(chunk), in.Commit()); shipped && errors.Is(err, ErrBadSnapshot) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		readEverything(t, s)
		write(t, s, 0, put("a", "new"), shard.Effect{Kind: shard.DeleteTag, Key: []byte("t")})
		check(t, s.Flush())
	})
}

func readEverything(t *testing.T, s *Store) {
	_, receiptsErr := s.Receipts(0)
	_, expiredErr := s.Expired(0, math.MaxInt64, 100)
	check(t, errors.Join(receiptsErr, expiredErr))
	rows := NewRowReader(0, s.Position(0), func(row shard.Row) error {
		found, err := s.Lookup(0, row.Key)
		if err == nil && !bytes.Equal(found.Value, row.Value) {
			t.Errorf("the snapshot has %s, and a lookup gives %s", describe(row), describe(found))
		}
		return errors.Join(err, s.WalkElements(0, row.Key, shard.Walk{}, func(_, _ []byte) bool { return true }))
	})
	check(t, rows.Add(wholeSnapshot(t, s)))
}

// FuzzRecords gives each kind of stored value any bytes. What is accepted must survive being stored again.
func FuzzRecords(f *testing.F) {
	f.Add(appendRow(nil, shard.Row{Version: 3, Type: largeHash, ExpiresAt: 9, Value: []byte("v")}))
	f.Add(storedProgress{serial: 4, unfinished: true}.encode())
	f.Fuzz(func(t *testing.T, stored []byte) {
		if row, err := parseRow(nil, stored); err == nil && row.Exists() {
			if again, err := parseRow(nil, appendRow(nil, row)); err != nil || describe(again) != describe(row) || again.Type != row.Type {
				t.Errorf("%+v became %+v: %v", row, again, err)
			}
		}
		if p, err := parseProgress(stored); err == nil {
			if again, err := parseProgress(p.encode()); err != nil || again != p {
				t.Errorf("%+v became %+v: %v", p, again, err)
			}
		}
	})
}
