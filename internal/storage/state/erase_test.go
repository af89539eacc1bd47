package state

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestEraseEmptiesOneShardForGood(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s := openSound(t, fs)
	for range 1000 {
		write(t, s, 1, put(rand.Text(), rand.Text()))
	}
	write(t, s, 2, put("k", "stays"))
	check(t, s.flush(s.allShards()))
	write(t, s, 1, put("k", "unflushed"))
	before, err := s.DiskBytes(1)
	check(t, err)
	check(t, s.Erase(1))
	for range 2 {
		after, err := s.DiskBytes(1)
		check(t, err)
		row, err := s.Lookup(1, []byte("k"))
		check(t, err)
		if !slices.Equal(s.Shards(), []shard.ID{2}) || row.Exists() || countStored(t, s, 1, rowSection) > 0 || after > before/10 {
			t.Errorf("the store has the shards %v and the row %s, and %d of %d bytes", s.Shards(), describe(row), after, before)
		}
		check(t, s.Close())
		s = openSound(t, fs)
	}
	write(t, s, 1, put("k", "anew"))
	check(t, s.Close())
}
