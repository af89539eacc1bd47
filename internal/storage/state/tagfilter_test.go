package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAScanSkipsTheFilesWithoutItsTag(t *testing.T) {
	const files, users = minCompactAt - 1, 300
	s := openForTest(t)
	for file := range files {
		for user := file; user < users; user += files {
			write(t, s, 0, put(fmt.Sprintf("{%03d}:1", user), strings.Repeat("v", 100)))
		}
		check(t, s.Flush())
	}
	blocksRead := func(filter bool) int {
		const plenty = 1 << 30
		spent := &effort{left: plenty}
		for user := range users {
			tag := fmt.Appendf(nil, "%03d", user)
			start := appendTagKey(nil, 0, rowSection, tag)
			g, err := s.disk.readSpan(nil, start, prefixEnd(start))
			check(t, err)
			if g.effort = spent; filter {
				g.narrowTo(tag)
			}
			if !g.first() {
				t.Fatalf("the row of %s is missing", tag)
			}
			check(t, g.finish(nil))
		}
		return (plenty - spent.left) / rowsPerBlock
	}
	if with, without := blocksRead(true), blocksRead(false); with > without/2 {
		t.Errorf("scans read %d blocks with the filter, and %d without", with, without)
	}
}

// A block that only deletes a tag's row must be read, or the row would come back.
func TestAScanSeesADeleteInALaterFile(t *testing.T) {
	s := openForTest(t)
	write(t, s, 0, put("{a}1", "v"), put("{a}2", "v"))
	check(t, s.Flush())
	write(t, s, 0, shard.Effect{Kind: shard.Delete, Key: []byte("{a}2")})
	check(t, s.Flush())
	rows, _, err := s.Scan(0, shard.Range{Prefix: []byte("{a}"), Reverse: true, Limit: 2}, nil, &Arena{})
	if check(t, err); len(rows) != 1 || string(rows[0].Key) != "{a}1" {
		t.Fatalf("got %s, want only the first row", describe(rows...))
	}
}

// The model's files are too small for an index of two levels, or for a tag that spans blocks.
func TestScansOfLargeFilesMissNoRow(t *testing.T) {
	const users, rounds, writes = 1500, 10, 6000
	seed := rand.Uint64()
	rng, value := rand.New(rand.NewPCG(seed, 0)), strings.Repeat("v", 300)
	s, err := Open(Options{FS: vfs.NewMem(), Dir: testDir, Memory: 64 * MinMemory})
	check(t, err)
	defer func() { check(t, s.Close()) }()
	want := make([]map[string]bool, users)
	for round := range rounds {
		for range writes {
			user := rng.IntN(1 + rng.IntN(users))
			id, key := shard.ID(user%3), fmt.Sprintf("{%d}%02d", user, rng.IntN(40))
			if want[user] == nil {
				want[user] = map[string]bool{}
			}
			switch n := rng.IntN(100); {
			case n == 0:
				write(t, s, id, shard.Effect{Kind: shard.DeleteTag, Key: shard.Tag([]byte(key))})
				clear(want[user])
			case n <= 10:
				write(t, s, id, shard.Effect{Kind: shard.Delete, Key: []byte(key)})
				delete(want[user], key)
			default:
				write(t, s, id, put(key, value))
				want[user][key] = true
			}
		}
		if check(t, s.Flush()); round%4 == 3 { // This cuts the middle out of every file.
			snap, err := s.Snapshot(1)
			check(t, err)
			install(t, snap, s, 1)
			check(t, snap.Close())
		}
		for user, keys := range want {
			r := shard.Range{Prefix: fmt.Appendf(nil, "{%d}", user), Reverse: rng.IntN(2) == 0, Limit: shard.MaxPageRows}
			rows, _, err := s.Scan(shard.ID(user%3), r, nil, &Arena{})
			check(t, err)
			if len(rows) != len(keys) || slices.ContainsFunc(rows, func(row shard.Row) bool { return !keys[string(row.Key)] }) {
				t.Fatalf("seed %d, round %d: %+v gave %d rows, want %v", seed, round, r, len(rows), keys)
			}
		}
	}
}
