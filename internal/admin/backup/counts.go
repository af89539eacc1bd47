package backup

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A restore counts the stored rows of each part in a key of its own, beside the marker and under the head's lock.

// wholePart is the count of a part that has no row left to store.
const wholePart Line = math.MaxInt64

func (r *restore) headShard() shard.ID { return shard.Of(r.marker, r.shards) }

func (r *restore) countKey(part shard.ID) []byte {
	return fmt.Appendf(shard.RestoreLock(r.headShard(), r.shards), ":part:%d", part)
}

func (r *restore) countKeys() iter.Seq[[][]byte] {
	var keys [][]byte
	for _, part := range firstShards(len(r.manifest.Shards)) {
		keys = append(keys, r.countKey(part))
	}
	return slices.Chunk(keys, shard.MaxBatchKeys-1)
}

func (r *restore) readCounts(ctx context.Context) error {
	r.counts = nil
	for keys := range r.countKeys() {
		rows, _, err := r.get(ctx, r.headShard(), keys...)
		if err != nil {
			return err
		}
		for _, row := range rows {
			count, _ := strconv.ParseInt(string(row.Value), 10, 64) // A part without one starts over.
			r.counts = append(r.counts, Line(count))
		}
	}
	return nil
}

func (r *restore) count(ctx context.Context, part shard.ID, through Line) error {
	return r.write(ctx, r.head.check(), shard.Op{Kind: shard.OpPut, Key: r.countKey(part), Value: strconv.AppendInt(nil, int64(through), 10)})
}

func (r *restore) forgetCounts(ctx context.Context) error {
	for keys := range r.countKeys() {
		ops := []shard.Op{r.head.check()}
		for _, key := range keys {
			ops = append(ops, shard.Op{Kind: shard.OpDelete, Key: key})
		}
		if err := r.write(ctx, ops...); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) hasStored() bool { return r.through > 0 || slices.Max(r.counts) > 0 }

// distrustCounts starts every part over if a shard has had an accepted loss.
func (r *restore) distrustCounts() {
	if slices.ContainsFunc(r.locks, func(l *lock) bool { return l != nil && !l.intact() }) {
		clear(r.counts)
	}
}

func (r *restore) missingParts() []shard.ID {
	return slices.DeleteFunc(firstShards(len(r.counts)), func(part shard.ID) bool { return r.counts[part] == wholePart })
}
