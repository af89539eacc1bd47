package node

import (
	"context"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
)

// polling spares an overloaded store the reads that can wait. Every copy without a proof asks for its
// config, and in a cold start it has none until its members have got through to that same store.
type polling struct {
	read    configCall
	canWait func([]shard.Config) bool

	rest time.Duration // It doubles with each slow answer. A store that is down gives none, and leaves it alone.
	next time.Time
}

// call drops a batch that can wait, since the core asks again. It needs a single caller.
func (p *polling) call(ctx context.Context, batch []shard.Config) ([]shard.Config, error) {
	began := time.Now()
	if began.Before(p.next) && p.canWait(batch) {
		return nil, nil
	}
	stored, err := p.read(ctx, batch)
	if err != nil {
		return stored, err
	}
	if taken := time.Since(began); taken < slowRead {
		p.rest /= 2
	} else {
		p.rest = min(2*max(p.rest, taken), maxRest)
	}
	p.next = time.Now().Add(p.rest)
	return stored, nil
}

// onlyFollows reports that the node has the last config that it knows of for each shard, and is in none of them.
func (n *node) onlyFollows(batch []shard.Config) (follows bool) {
	n.engine.step(func(c *core.Core) {
		follows = !slices.ContainsFunc(batch, func(asked shard.Config) bool {
			config := c.Config(asked.Shard)
			_, listed := config.Listed(n.ID)
			return listed || config.Epoch < max(1, c.Highest(asked.Shard), n.store.Floor())
		})
	})
	return follows
}
