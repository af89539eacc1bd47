package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Nobody calls Expired on this copy, as on a follower. So its indexes still have every deadline that was replaced.
func TestSweptPassesReplacedDeadlinesAndStopsAtADueKey(t *testing.T) {
	for _, onDisk := range []bool{false, true} {
		s := openSpacious(t, nil)
		store := func(key string, deadline shard.WallTime) {
			effect := put(key, "v")
			effect.ExpiresAt = deadline
			write(t, s, 0, effect)
		}
		store("due", 9000)
		for _, deadline := range []shard.WallTime{1000, 0} {
			for i := range 2 * maxStalePerCall {
				store(fmt.Sprint(i), deadline)
			}
			if onDisk {
				check(t, s.Flush())
			}
		}
		now := shard.WallTime(10_000)
		awaitSwept := func(want func() shard.WallTime) {
			t.Helper()
			for ; ; now += sweptLife {
				to, at := s.Swept(0, now)
				if applied, _ := s.Applied(0); to > want() || at != applied.Position {
					t.Fatalf("on disk %t: at %d it is swept to %d, by position %d of %d", onDisk, now, to, at, applied.Position)
				}
				if to == want() {
					now += sweptLife
					return
				}
				time.Sleep(time.Millisecond) // A scout is at work.
			}
		}
		awaitSwept(func() shard.WallTime { return 9000 })
		write(t, s, 0, shard.Effect{Kind: shard.Delete, Key: []byte("due")})
		awaitSwept(func() shard.WallTime { return now })
	}
}
