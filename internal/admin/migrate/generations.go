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
	of map[shard.ID]shard.Position // The highest that it has seen.
}

func (g *generations) note(id shard.ID, at shard.Position) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if last, written := g.of[id]; written && last.Generation() != at.Generation() {
		return fmt.Errorf("shard %d has begun a new generation, as after an accepted loss, and may lack imported keys; import again into an empty cluster", id)
	}
	g.of[id] = max(g.of[id], at)
	return nil
}

func (g *generations) lastWrite(id shard.ID) shard.Position {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.of[id]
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
