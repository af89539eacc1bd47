package state

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

// BenchmarkMurmurMisses reports how many of Murmur's reads need a file, with data of 25 times the row cache.
// The node takes the reads of all its shards, or of one in five.
func BenchmarkMurmurMisses(b *testing.B) {
	const users, shards = 100_000, 20
	var fileReads atomic.Int64
	s, err := Open(Options{Dir: testDir, Memory: 32 << 20, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			fileReads.Add(1)
		}
		return nil
	}))})
	check(b, err)
	defer s.Close()
	key := func(user int, name string) string { return fmt.Sprintf("{u%d}:%s", user, name) }
	value := string(make([]byte, 400))
	for user := range users {
		rows := []shard.Effect{put(key(user, "profile"), value), put(key(user, "settings"), value[:100]), put(key(user, "unread"), "0")}
		for row := range inboxRows {
			rows = append(rows, put(string(inboxKey(user*inboxRows+row)), value[:120]))
		}
		if write(b, s, shard.ID(user%shards), rows...); s.Backlogged() {
			check(b, s.Flush())
		}
	}
	check(b, s.Reclaim(b.Context()))
	anyUser, arena := zipf(users, 0.99), new(Arena)
	for _, parts := range []int{1, 5} {
		b.Run(fmt.Sprint("parts=", parts), func(b *testing.B) {
			misses := 0
			for part := range parts {
				for i := range 2 * b.N { // The first half fills the cache.
					user, kind, before := anyUser(), rand.IntN(100), fileReads.Load()
					switch id := shard.ID(user % shards); {
					case user%parts != part:
					case kind < 20:
						_, _, err = s.Scan(id, shard.Range{Prefix: inboxPrefix(user), Reverse: true, Limit: inboxRows}, nil, arena)
					case kind < 30:
						_, err = s.Lookup(id, []byte(key(user, "unread")))
					case kind < 45:
						_, err = s.Lookup(id, []byte(key(user, "settings")))
					default:
						_, err = s.Lookup(id, []byte(key(user, "profile")))
					}
					check(b, err)
					if arena.Reset(); i >= b.N && fileReads.Load() > before {
						misses++
					}
				}
			}
			b.ReportMetric(100*float64(misses)/float64(b.N), "%missed")
		})
	}
}

func TestPagesThatAreReadOnceLeaveAFullCacheItsRows(t *testing.T) {
	const users = 600
	s := openSound(t, vfs.NewMem())
	defer s.Close()
	for row := range users * inboxRows {
		write(t, s, 0, put(string(inboxKey(row)), string(make([]byte, 150))))
	}
	check(t, s.Flush())
	scan := func(user, want int) {
		rows, _, err := s.Scan(0, shard.Range{Prefix: inboxPrefix(user), Reverse: true, Limit: inboxRows}, nil, new(Arena))
		if check(t, err); len(rows) != want {
			t.Fatalf("user %d has %d rows, want %d", user, len(rows), want)
		}
	}
	for user := range users {
		scan(user, inboxRows)
		scan(user, inboxRows)
	}
	write(t, s, 0, put("row", "v"))
	check(t, s.Flush())
	for user := range users / 2 {
		scan(user, inboxRows)
	}
	if !s.fromCache(s.cacheKey(s.shard(0).rows, []byte("row")), new(shard.Row), new(Arena)) {
		t.Error("the pages have pushed the row out")
	}
	// A flush brings an empty page up to date like any other.
	write(t, s, 0, shard.Effect{Kind: shard.DeleteTag, Key: []byte("u1")}, put("{u1}:inbox:a", ""), put("{u1}:inbox:b", ""), put("{u2}:inbox:a", ""))
	check(t, s.Flush())
	scan(1, 2)
	scan(2, inboxRows)
}
