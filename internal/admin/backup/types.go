package backup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// keyTypes has the type of each key that exists, without shard.Large.
type keyTypes map[string]shard.Type

// typesOf reads what the cluster holds under some keys.
func (c *Cluster) typesOf(ctx context.Context, keys [][]byte) (keyTypes, error) {
	byShard := map[shard.ID][][]byte{}
	for _, key := range keys {
		id := shard.Of(key, c.shards)
		byShard[id] = append(byShard[id], key)
	}
	var mu sync.Mutex
	types := keyTypes{}
	return types, each(ctx, slices.Collect(maps.Keys(byShard)), batchesInFlight, func(ctx context.Context, id shard.ID) error {
		for rest, most := byShard[id], shard.MaxBatchKeys; len(rest) > 0; {
			most = min(most, len(rest))
			rows, _, err := c.get(ctx, id, rest[:most]...)
			if isTooLarge(err) && most > 1 {
				most /= 2
				continue
			} else if err != nil {
				return err
			}
			mu.Lock()
			for i, row := range rows {
				if row.Exists() {
					types[string(rest[i])] = row.Type &^ shard.Large
				}
			}
			mu.Unlock()
			rest = rest[most:]
		}
		return nil
	})
}
