package backup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/survey"
	"github.com/cascade-kv/cascade/internal/wire"
)

// renewalsAtOnce is for each group. A renewal makes every copy flush or reinstall, and a node
// with hundreds to do is evicted.
const renewalsAtOnce = 16

// renewedGeneration returns the first generation that a renewal may start above all of the
// backup's positions. After the last one it starts again, so that every backup can be restored.
func (m *Manifest) renewedGeneration() shard.Generation {
	var highest shard.Generation
	for _, p := range m.Shards {
		highest = max(highest, p.Position.Generation())
	}
	if highest.AfterRenewal() > shard.MaxGeneration {
		highest = 0
	}
	return highest.AfterRenewal()
}

// lockAll returns once every shard is reserved for a restore of m.
func (c *Cluster) lockAll(ctx context.Context, m *Manifest, locks [][]byte) error {
	order := rand.Perm(c.shards) // Neighbours may share their nodes.
	return eachShardBy(ctx, c.shards, renewalsAtOnce*len(c.router.Layout().Groups), func(ctx context.Context, turn shard.ID) error {
		id := shard.ID(order[turn])
		return c.lock(ctx, id, locks[id], m.renewedGeneration())
	})
}

// lock reserves a shard for the restore, in a generation of at least least. The lock takes
// effect with the renewal that follows it. Doing it again changes nothing.
func (c *Cluster) lock(ctx context.Context, id shard.ID, key []byte, least shard.Generation) error {
	if err := c.write(ctx, shard.Op{Kind: shard.OpPut, Key: key, If: shard.IfVersion, Optional: true}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, route.MaxWriteTimeout)
	defer cancel()
	for {
		done, err := c.renew(ctx, id, key, least)
		if done {
			return err
		}
		if late := clock.Sleep(ctx, retryPause); late != nil {
			return fmt.Errorf("give shard %d new positions: %w", id, cmp.Or(err, late))
		}
	}
}

// renew asks a shard's primary for a renewal (S14), unless one has followed the lock. It
// reports whether there is no use in asking again.
func (c *Cluster) renew(ctx context.Context, id shard.ID, lock []byte, least shard.Generation) (done bool, err error) {
	found := c.router.Do(ctx, &wire.Request{Verb: wire.Get, Shard: id, Keys: [][]byte{lock}}, route.Plan{})
	if found.Err != nil {
		return false, found.Err
	}
	wanted := max(least, found.Response.Rows[0].Version.Generation().AfterRenewal())
	if wanted > shard.MaxGeneration {
		return true, fmt.Errorf("shard %d has used all its generations; restore into a new cluster", id)
	}
	if found.Response.Position.Generation() >= wanted {
		return true, nil
	}
	primary := survey.Shard(ctx, c.router, id).Config(id).Primary().Node
	if primary == "" {
		return false, nil
	}
	asked := c.router.Do(ctx, &wire.Request{Verb: wire.Renew, Shard: id, Generation: wanted}, route.Plan{Node: primary, Timeout: attemptLife})
	if asked.Err != nil {
		return asked.Err.Code == wire.NoPerm || asked.Err.Code == wire.Invalid, asked.Err
	}
	return false, nil
}
