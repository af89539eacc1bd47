package writes

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// In one tick, each shard may expire maxExpiredKeys, and all of a node's shards together maxSpareExpiries more.
const (
	maxExpiredKeys   = 100
	maxSpareExpiries = 7000
)

// Expire logs a delete for the keys whose time has come, and the entry that ends old receipts. It is for
// each tick of a primary that may log, and is sure of the time. A key that a held write has reserved is left to that.
func (t *Term) Expire() {
	t.lapseReceipts()
	if t.copy.ApplyingLong() {
		return
	}
	now := t.host.TimeOfDay().Earliest
	keys, err := t.host.State.Expired(t.copy.ID, now, maxExpiredKeys+t.node.spareExpiries)
	if t.host.Fail(err) {
		return
	}
	t.node.spareExpiries -= max(0, len(keys)-maxExpiredKeys)
	var hashes [][]byte // Only a large one's head says whether it is the key that is due, or some fields.
	t.expire(slices.DeleteFunc(keys, func(due shard.Row) bool {
		row, written := t.unappliedRow(due.Key)
		if written && !row.Due(now) || t.reserves(due.Key) {
			return true
		}
		if due.Type == largeHash || row.Type == largeHash {
			hashes = append(hashes, due.Key)
			return true
		}
		return false
	}))
	for some := range slices.Chunk(hashes[:min(len(hashes), maxHashesInATick)], hashesInAWrite) {
		t.Write(&shard.Write{Ops: command.Looks(some)}, func(Result) {})
	}
}

const (
	largeHash = shard.TypeHash | shard.Large
	// hashesInAWrite are reserved together while a worker reads them.
	hashesInAWrite   = 32
	maxHashesInATick = 32 * hashesInAWrite
)

// expireFound logs the end of the keys and fields that an evaluation has found due. It reports whether the evaluation stands,
// which it does if those were all. To it they were absent already, and a second one might meet others that have fallen due since.
func (t *Term) expireFound(e *evaluation) (stands bool) {
	s := &e.scratch
	t.expire(s.Due)
	if len(s.Lapsed) > 0 {
		if _, logged := t.Append(shard.Draft{Effects: s.Lapsed}); !logged {
			e.failAsTooLarge()
			return true
		}
	}
	return !s.Unfinished
}

// expire logs the deletion of keys that are due, in entries of their own.
func (t *Term) expire(due []shard.Row) {
	for some := range slices.Chunk(due, shard.MaxBatchKeys) {
		deletes := make([]shard.Effect, 0, len(some))
		for _, row := range some {
			command.Delete(row.Key, row.Type.IsLarge(), func(e shard.Effect) { deletes = append(deletes, e) })
		}
		t.Append(shard.Draft{Effects: deletes})
	}
}
