package state

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// watchedDevice watches the reads of a store's tables.
type watchedDevice struct {
	reads atomic.Int64
	stall sync.RWMutex // Reads wait while it is locked.
}

func (d *watchedDevice) fs() vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			d.stall.RLock()
			defer d.stall.RUnlock()
			d.reads.Add(1)
		}
		return nil
	}))
}

// without fails the test if work waits for the device.
func (d *watchedDevice) without(t *testing.T, work func()) {
	t.Helper()
	d.stall.Lock()
	stuck := time.AfterFunc(10*time.Second, d.stall.Unlock)
	if work(); !stuck.Stop() {
		t.Fatal("it waited for the device")
	}
	d.stall.Unlock()
}

// settledExpired returns what Expired does once its scouts have nothing left to find.
func settledExpired(t reporter, s *Store, id shard.ID, now shard.WallTime, limit int) (keys [][]byte) {
	t.Helper()
	sh := s.shard(id)
	for {
		sh.mu.RLock()
		scouting, pending := sh.scouting, sh.expiryFloor.rank <= expiryRank(now)
		sh.mu.RUnlock()
		if scouting {
			time.Sleep(100 * time.Microsecond)
			continue
		}
		due, err := s.Expired(id, now, limit)
		if check(t, err); !pending || len(due) == limit {
			for _, got := range due {
				if row, err := s.Lookup(id, got.Key); err != nil || row.Type != got.Type {
					t.Fatalf("%q has the type %d, and expires as %d: %v", got.Key, row.Type, got.Type, err)
				}
				keys = append(keys, got.Key)
			}
			return keys
		}
	}
}

// uncached is a value that no cache of a spacious store takes.
var uncached = make([]byte, shard.MaxValueBytes)

func TestExpiredNeverWaitsForTheDevice(t *testing.T) {
	const due = 12
	var d watchedDevice
	s := openSpacious(t, d.fs())
	for i := range due {
		write(t, s, 0, shard.Effect{Kind: shard.Put, Key: []byte{byte(i)}, Value: uncached, ExpiresAt: 1})
	}
	check(t, s.Flush())
	d.without(t, func() { _, _ = s.Expired(0, 2, due) })
	settledExpired(t, s, 0, 2, due)
	write(t, s, 0, put("\x00", "kept"))
	check(t, s.Flush())
	d.without(t, func() {
		if keys, err := s.Expired(0, 2, due); err != nil || len(keys) != due-1 || keys[0].Key[0] == 0 {
			t.Errorf("expired %v, and %v", keys, err)
		}
	})
}

func TestRowsInMemoryNeverWaitForTheDevice(t *testing.T) {
	var d watchedDevice
	s, key := openSpacious(t, d.fs()), []byte("{t}k")
	element := shard.Effect{Kind: shard.PutElement, Key: shard.AppendElementKey(nil, key, []byte("name")), Value: uncached}
	write(t, s, 0, element, shard.Effect{Kind: shard.Put, Type: shard.TypeHash | shard.Large, Key: key, Value: uncached})
	check(t, s.Flush())
	read := func(rows replica.Rows) []error {
		_, ofRow := rows.Lookup(0, key)
		_, _, ofElement := rows.Element(0, key, []byte("name"))
		return []error{ofRow, ofElement, rows.WalkElements(0, key, shard.Walk{}, func(_, _ []byte) bool { return true })}
	}
	d.without(t, func() {
		s.Preload(0, [][]byte{key}, new(Arena))
		for i, err := range read(s.InMemory()) {
			if !errors.Is(err, ErrOnDisk) {
				t.Errorf("read %d ended with %v", i, err)
			}
		}
	})
	fetched := make(chan []error)
	s.Fetch(0, [][]byte{key, key}, func() { fetched <- read(s) })
	check(t, errors.Join(<-fetched...))
}

// rewrite writes each of some rows once more, in a scattered order and over many flushes.
func rewrite(t *testing.T, s *Store, rows int, expires func(i int) shard.WallTime) {
	const flushes = 20
	for first := 0; first < rows; first += rows / flushes {
		var effects []shard.Effect
		for i := first; i < first+rows/flushes; i++ {
			n := i * 7919 % rows
			value := fmt.Appendf(nil, "%x", [...]int{n * n * 2654435761, n * 40503 * 2246822519, ^n * 3266489917, n * n * n})
			effects = append(effects, shard.Effect{Kind: shard.Put, Key: listKey(n), Value: value, ExpiresAt: expires(i)})
		}
		write(t, s, 0, effects...)
		check(t, s.Flush())
	}
}

func TestSweepingReadsFewBlocksAndBoundsTheIndex(t *testing.T) {
	const rows, rounds = 20_000, 4
	var reads [2]int64
	for ttl := range shard.WallTime(len(reads)) {
		var d watchedDevice
		s, err := Open(Options{FS: d.fs(), Dir: testDir, Memory: 4 << 20})
		check(t, err)
		for round := range rounds {
			rewrite(t, s, rows, func(i int) shard.WallTime { return ttl * shard.WallTime(1+round*rows+i) })
		}
		if n := countStored(t, s, 0, expirySection); ttl > 0 && (n < rows || n > 5*rows/2) {
			t.Errorf("%d index rows for %d keys", n, rows)
		}
		reads[ttl] = d.reads.Load()
		check(t, s.Close())
	}
	t.Log(reads)
	if extra := reads[1] - reads[0]; extra > rounds*rows/2 {
		t.Errorf("lifetimes added %d reads to %d writes", extra, rounds*rows)
	}
}
