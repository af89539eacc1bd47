package state

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

const churnShard, churnTags, churnRows = 1, 6, 4 * longRun

// churned has the version of each row at one position, or zero. A row's value follows from those.
type churned [churnTags][churnRows]shard.Position

func churnRow(tag, row int, version shard.Position) shard.Row {
	r := shard.Row{Key: fmt.Appendf(nil, "{%d}%04d", tag, row), Version: version}
	if version != 0 {
		r.Value = bytes.Repeat(fmt.Append(nil, tag, row, version), 1+row%9)
		if (row+int(version))%997 == 0 {
			r.Value = bytes.Repeat(r.Value[:1], 2*maxOwnBlockBytes)
		}
		r.ExpiresAt = shard.WallTime(row % 5 / 4 * int(version))
	}
	return r
}

// churnLog puts and deletes long runs of rows, and erases tags.
func churnLog(random *rand.Rand, length int) (entries []shard.Entry, states []churned) {
	states = make([]churned, 1, length+1)
	var last shard.Point
	for range length {
		next, tag := states[last.Position], random.IntN(churnTags)
		var effects []shard.Effect
		if random.IntN(12) == 0 {
			effects, next[tag] = append(effects, shard.Effect{Kind: shard.DeleteTag, Key: fmt.Append(nil, tag)}), [churnRows]shard.Position{}
		}
		kind, version := shard.Put, last.Position+1
		if random.IntN(3) == 0 {
			kind, version = shard.Delete, 0
		}
		row, stride := random.IntN(churnRows), []int{1, 1, 2, 150}[random.IntN(4)]
		for end := min(row+1+random.IntN(churnRows), churnRows); row < end; row += stride {
			r := churnRow(tag, row, version)
			effects, next[tag][row] = append(effects, shard.Effect{Kind: kind, Key: r.Key, Value: r.Value, ExpiresAt: r.ExpiresAt}), version
		}
		e := nextEntry(last, shard.LogTime(last.Position), effects...)
		entries, states, last = append(entries, e), append(states, next), e.Point
	}
	return entries, states
}

// readChurned makes one get and one scan, and compares each with the position that it names.
func readChurned(s *Store, random *rand.Rand, states []churned) error {
	tag, row, arena := random.IntN(churnTags), random.IntN(churnRows), &Arena{MemoryOnly: random.IntN(4) == 0, Brief: random.IntN(4) == 0}
	key := churnRow(tag, row, 0).Key
	rows, at, err := s.Get(churnShard, [][]byte{key}, nil, arena)
	if err != nil {
		return err
	}
	if want := churnRow(tag, row, states[at][tag][row]); !sameRows(rows[0], want) {
		return fmt.Errorf("got %.200s at %d, want %.200s", describe(rows...), at, describe(want))
	}
	r, step := shard.Range{Prefix: key[:3], From: key, Limit: 1 << random.IntN(8), Reverse: random.IntN(2) == 0}, 1
	if r.Reverse {
		step = -1
	}
	if random.IntN(3) == 0 {
		r.From, row = nil, max(-1, -step*churnRows)
	}
	if rows, at, err = s.Scan(churnShard, r, nil, arena); err != nil {
		return err
	}
	var want []shard.Row
	for row += step; row >= 0 && row < churnRows && len(want) < r.Limit; row += step {
		if version := states[at][tag][row]; version != 0 {
			want = append(want, churnRow(tag, row, version))
		}
	}
	if !slices.EqualFunc(rows, want, sameRows) {
		return fmt.Errorf("scan %+v at %d:\n got %.600s\nwant %.600s", r, at, describe(rows...), describe(want...))
	}
	return nil
}

// The shard is shipped to its own store, between neighbours, so each shipment starts from what the last ones left.
func TestReadsStayTrueWhileFilesAreShippedAndRemoved(t *testing.T) {
	for seed := range *readingSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s, err := Open(Options{FS: vfs.NewMem(), Dir: testDir, Memory: MinMemory})
			check(t, err)
			defer func() { check(t, s.Close()) }()
			s.disk.residency.budget = int64(seed % 2 << 30)
			random := rand.New(rand.NewPCG(seed, 0))
			entries, states := churnLog(random, 150)
			var done atomic.Bool
			var readers sync.WaitGroup
			defer readers.Wait()
			defer done.Store(true)
			read := func(random *rand.Rand) {
				if err := readChurned(s, random, states); err != nil && !errors.Is(err, ErrOnDisk) && !done.Swap(true) {
					t.Error(err)
				}
			}
			for i := 0; i < len(entries) && !done.Load(); i++ {
				readers.Go(func() {
					for n, random := 0, rand.New(rand.NewPCG(seed, uint64(i+1))); n < 40; n++ {
						read(random)
					}
				})
				switch random.IntN(16) {
				case 0:
					snap, err := s.Ship(churnShard)
					check(t, err)
					want := allRecords(t, s, churnShard)
					check(t, errors.Join(s.Erase(churnShard), receive(t, snap, s, untouched), snap.Close()))
					if !bytes.Equal(allRecords(t, s, churnShard), want) {
						t.Fatalf("the shipment at %d differs from Pebble's snapshot", i)
					}
				case 1:
					check(t, s.Reclaim(t.Context()))
				case 2:
					write(t, s, shard.ID(2*random.IntN(2)), put("{0}0000", "a neighbour's"))
				case 3, 4, 5, 6, 7:
					check(t, s.Flush())
				}
				check(t, s.Apply(churnShard, entries[i:i+1]))
			}
		})
	}
}
