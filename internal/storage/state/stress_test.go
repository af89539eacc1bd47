package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// randomLog returns entries, and the shard as it is at each position.
func randomLog(random *rand.Rand, length int) (entries []shard.Entry, versions []version) {
	versions = []version{{}}
	for i := range length {
		key := modelKeys[random.IntN(len(modelKeys))]
		effect := shard.Effect{Kind: shard.Put, Key: key, Value: bytes.Repeat([]byte{byte(i)}, []int{0, 9, 40, 3000}[random.IntN(4)])}
		switch kind := random.IntN(40); {
		case kind == 0:
			effect = shard.Effect{Kind: shard.DeleteTag, Key: []byte([]string{"a", "ab", "b"}[random.IntN(3)])}
		case kind < 10:
			effect = shard.Effect{Kind: shard.Delete, Key: key}
		}
		e := nextEntry(versions[i].point, shard.LogTime(i), effect)
		entries, versions = append(entries, e), append(versions, versions[i].after(e))
	}
	return entries, versions
}

// readAtRandom makes one get and one scan, and compares each with the position that it names.
func readAtRandom(s *Store, random *rand.Rand, versions []version, arena *Arena) error {
	arena.Reset()
	first := random.IntN(len(modelKeys) - 4)
	rows, position, err := s.Get(0, modelKeys[first:first+4], nil, arena)
	if err != nil {
		return err
	}
	for _, row := range rows {
		want := versions[position].rows[string(row.Key)]
		if want.Key = row.Key; !sameRows(row, want) {
			return fmt.Errorf("got %.200s at %d, want %.200s", describe(row), position, describe(want))
		}
	}
	r := shard.Range{Prefix: []byte(modelPrefixes[random.IntN(len(modelPrefixes))]), Limit: 1 + random.IntN(6), Reverse: random.IntN(2) == 0}
	if rows, position, err = s.Scan(0, r, nil, arena); err != nil {
		return err
	}
	if want := versions[position].scan(r); !slices.EqualFunc(rows, want, sameRows) {
		return fmt.Errorf("scan %+v at %d:\n got %.600s\nwant %.600s", r, position, describe(rows...), describe(want...))
	}
	return nil
}

// Readers fill the caches while deletes, flushes, installs and erasures outdate them.
func TestCachesStayTrueUnderRacingReaders(t *testing.T) {
	t.Parallel()
	const length, steps = 1500, 6000
	s, seed := openForTest(t), rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	entries, versions := randomLog(random, length)
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for reader := range uint64(4) {
		readers.Go(func() {
			var arena Arena
			for random := rand.New(rand.NewPCG(seed, reader+1)); !done.Load(); runtime.Gosched() {
				if err := readAtRandom(s, random, versions, &arena); err != nil {
					t.Errorf("seed %d: %v", seed, err)
					return
				}
			}
		})
	}
	snap, err := s.Snapshot(0)
	check(t, err)
	for range steps {
		switch at, action := s.Position(0), random.IntN(1000); {
		case at == length || action == 0:
			check(t, s.Erase(0))
		case action < 4:
			check(t, snap.Close())
			snap, err = s.Snapshot(0)
			check(t, err)
		case action < 7:
			install(t, snap, s, 0)
		case action < 100:
			s.FlushSoon()
		default:
			check(t, s.Apply(0, entries[at:at+1]))
		}
		check(t, readAtRandom(s, random, versions, &Arena{}))
	}
	check(t, snap.Close())
}
