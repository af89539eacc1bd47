package state

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

const batchUsers = 40

func userRow(user, row int) string { return fmt.Sprintf("{u%09d}:inbox:%08d", user, row) }

// loadInOrder writes users of 3,600 bytes as a restore does, to four shards at a time. It calls between after each round of them.
func loadInOrder(t reporter, s *Store, shards shard.ID, users int, between func(user int)) {
	const atOnce = 4
	for id := range shards {
		write(t, s, id, put("lock", "held"))
		check(t, s.Flush())
	}
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 60)
	for first := shard.ID(0); first < shards; first += atOnce {
		for user := 0; user < users; user += batchUsers {
			var effects []shard.Effect
			for row := range 24 * batchUsers {
				_, _ = random.Read(noise)
				effects = append(effects, put(userRow(user+row/24, row%24), `{"kind":"message","unread":true,"preview":`+base64.StdEncoding.EncodeToString(noise)))
			}
			for id := first; id < first+atOnce; id++ {
				write(t, s, id, effects...)
			}
			between(user)
		}
	}
	check(t, s.Flush())
}

func compactedBytes(s *Store) (bytes uint64) {
	for s.disk.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(compactionPoll)
	}
	for _, level := range s.disk.db.Metrics().Levels {
		bytes += level.TableBytesCompacted
	}
	return bytes
}

func TestRowsThatComeInOrderAreNotRewritten(t *testing.T) {
	const shards, users, usersPerFlush = 4, 4800, 320
	fs := vfs.NewMem()
	s, err := Open(Options{FS: fs, Dir: testDir})
	check(t, err)
	loadInOrder(t, s, shards, users, func(user int) {
		if (user+batchUsers)%usersPerFlush == 0 {
			check(t, s.Flush())
		}
	})
	if rewritten, all := compactedBytes(s), s.disk.db.Metrics().Total().TablesSize; int64(rewritten) > all/10 {
		t.Errorf("compactions have written %d bytes, for %d that are stored", rewritten, all)
	}
	check(t, s.Close())
	s = openSpacious(t, fs)
	for id := range shard.ID(shards) {
		if stored := countStored(t, s, id, rowSection); stored != 24*users+1 {
			t.Errorf("shard %d has %d rows", id, stored)
		}
		for user := range users {
			if row, err := s.Lookup(id, []byte(userRow(user, user%24))); err != nil || !row.Exists() {
				t.Fatalf("shard %d lacks a row of user %d: %v", id, user, err)
			}
		}
	}
}

func BenchmarkLoadInOrder(b *testing.B) {
	const shards = 8
	for _, gigabytes := range []float64{0.4, 4} {
		b.Run(fmt.Sprint(gigabytes, "GB"), func(b *testing.B) {
			s, err := Open(Options{Dir: b.TempDir()})
			check(b, err)
			defer s.Close()
			seconds := func() float64 {
				var usage syscall.Rusage
				check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
				return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
			}
			before := seconds()
			loadInOrder(b, s, shards, int(gigabytes*1e9/3600/shards), func(int) {
				for s.Backlogged() {
					time.Sleep(time.Millisecond)
				}
			})
			b.ReportMetric(float64(compactedBytes(s))/float64(s.disk.db.Metrics().Total().TablesSize), "rewrites")
			b.ReportMetric((seconds()-before)/gigabytes, "cpu-s/GB")
			b.ReportMetric(float64(s.disk.db.Metrics().Total().TablesCount)/gigabytes, "files/GB")
		})
	}
}
