package shard

import (
	"fmt"
	"strconv"
	"testing"
)

// Earlier releases stored their locks under these keys.
func TestARestoreLockHasTheLeastNumberOfItsShardAsItsTag(t *testing.T) {
	for _, shards := range []int{1, 3, 86, 4096, 5000, MaxShards} {
		seen := map[ID]bool{}
		for n := 0; len(seen) < shards; n++ {
			id := OfTag([]byte(strconv.Itoa(n)), shards)
			if seen[id] {
				continue
			}
			seen[id] = true
			if got, want := string(RestoreLock(id, shards)), fmt.Sprintf("%s{%d}", RestorePrefix, n); got != want {
				t.Fatalf("shard %d of %d has the lock %s, want %s", id, shards, got, want)
			}
		}
	}
}
