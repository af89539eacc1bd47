package shard

import (
	"bytes"
	"strconv"
)

// RestorePrefix starts the keys that a restore keeps in the cluster until it ends.
const RestorePrefix = "cascade:restoring:"

// Reserved reports that a key is a restore's own.
func Reserved(key []byte) bool { return bytes.HasPrefix(key, []byte(RestorePrefix)) }

// RestoreLock returns the key that reserves a shard for a restore's writes.
func RestoreLock(id ID, shards int) []byte {
	var tag []byte
	for n := int64(0); ; n++ {
		if tag = strconv.AppendInt(tag[:0], n, 10); OfTag(tag, shards) == id {
			return []byte(RestorePrefix + "{" + string(tag) + "}")
		}
	}
}

// Locks reports whether the row of a RestoreLock closes a shard that is in generation g.
// An empty one is of an earlier release, in which a lock counted from the next renewal.
func (r Row) Locks(g Generation) bool {
	return r.Exists() && (len(r.Value) > 0 || g >= r.Version.Generation().AfterRenewal())
}
