package backup

import (
	"maps"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAnArchiveKeepsTheValuesOfKeysWhoseLifetimesChange(t *testing.T) {
	c, store, rows := oneShard(t), depot.Folder(t.TempDir()), table{}
	putLong := func(letter string, keys ...string) {
		for _, key := range keys {
			rows[key] = cell{strings.Repeat(letter, 5000), 1 << 41}
			must(t, c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: []byte(key), Value: []byte(rows[key].value), Expiry: shard.ExpiryAt, Number: 1 << 41}))
		}
	}
	expire := func(expiry shard.Expiry, until shard.WallTime, keys ...string) {
		for _, key := range keys {
			rows[key] = cell{rows[key].value, until}
			must(t, c.write(t.Context(), shard.Op{Kind: shard.OpExpire, Key: []byte(key), Expiry: expiry, Number: int64(until)}))
		}
	}
	putLong("a", "in the base", "persisted", "replaced", "{erased}", "{back}")
	follow(t, c, store, FollowOptions{})
	putLong("b", "in the log")
	expire(shard.ExpiryAt, 1<<42, "in the base", "in the log", "replaced", "{erased}", "{back}")
	expire(shard.ExpiryNever, 0, "persisted")
	between, wanted := quietMoment(), maps.Clone(rows)
	deleteTag(t, c, rows, "erased")
	deleteTag(t, c, rows, "back")
	putLong("c", "replaced", "{back}")
	expire(shard.ExpiryAt, 1<<42+1, "in the base", "{back}")
	awaitArchived(t, store, quietMoment()).mustEqual(t, rows)
	awaitArchived(t, store, between).mustEqual(t, wanted)
}
