package migrate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
)

// generations are those in which the import has written each shard. An accepted loss starts a new one.
type generations struct {
	mu sync.Mutex
	of map[shard.ID]shard.Generation
}

func (g *generations) note(id shard.ID, at shard.Position) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if first, written := g.of[id]; written && first != at.Generation() {
		return fmt.Errorf("shard %d has begun a new generation, as after an accepted loss, and may lack imported keys; import again into an empty cluster", id)
	}
	g.of[id] = at.Generation()
	return nil
}

func (g *generations) written() []shard.ID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.of))
}

// checkGeneration fails if a shard may have lost keys that were checked long ago.
func (j *job) checkGeneration(ctx context.Context, client *cascade.Client, id shard.ID) error {
	var item cascade.Item
	if err := outlast(ctx, func() (err error) {
		item, err = client.In(0).Type(ctx, string(shard.KeyIn(id, j.Shards)))
		return err
	}); err != nil {
		return fmt.Errorf("cannot read shard %d of Cascade: %w", id, err)
	}
	return j.generations.note(id, item.Position)
}
