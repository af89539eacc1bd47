package wal

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Shards returns the shards of which the log holds anything, in order.
func (l *Log) Shards() []shard.ID {
	return slices.DeleteFunc(l.shardIDs(), func(id shard.ID) bool { return l.Extent(id).Last == shard.Point{} })
}
