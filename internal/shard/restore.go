package shard

import (
	"bytes"
	"slices"
	"strconv"
	"sync"
)

// RestorePrefix starts the keys that a restore keeps in the cluster until it ends.
const RestorePrefix = "cascade:restoring:"

// Reserved reports that a key is a restore's own.
func Reserved(key []byte) bool {
	return bytes.HasPrefix(key, []byte(RestorePrefix)) && !InDatabase(key)
}

// IsRestores reports that an effect changes a restore's own key.
func (e *Effect) IsRestores() bool { return e.Kind != DeleteTag && Reserved(e.Key) }

// RestoreLock returns the key that reserves a shard for a restore's writes.
func RestoreLock(id ID, shards int) []byte {
	firstSlot := func(id ID) int { return (int(id)*MaxShards + shards - 1) / shards }
	least := slices.Min(leastTags()[firstSlot(id):firstSlot(id+1)])
	return []byte(RestorePrefix + "{" + strconv.Itoa(least) + "}")
}

// leastTags has, for each slot, the least number that is a tag of it. A search for each shard would take seconds in all.
var leastTags = sync.OnceValue(func() []int {
	tags := slices.Repeat([]int{-1}, MaxShards)
	for n, missing := 0, MaxShards; missing > 0; n++ {
		if slot := OfTag([]byte(strconv.Itoa(n)), MaxShards); tags[slot] < 0 {
			tags[slot] = n
			missing--
		}
	}
	return tags
})

// Locks reports whether the row of a RestoreLock closes a shard that is in generation g.
// An empty one is of an earlier release, in which a lock counted from the next renewal.
func (r Row) Locks(g Generation) bool {
	return r.Exists() && (len(r.Value) > 0 || g >= r.Version.Generation().AfterRenewal())
}
