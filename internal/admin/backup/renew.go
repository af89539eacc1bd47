package backup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// renewalsAtOnce is for each group. A renewal makes every copy flush or reinstall, and a node
// with hundreds to do is evicted.
const renewalsAtOnce = 16

// renewedGeneration returns the first generation that a renewal may start above all of the
// backup's or the archive's positions. After the last one it starts again,
// so that every backup can be restored.
func (m *Manifest) renewedGeneration() shard.Generation {
	highest := m.reached
	for _, p := range m.Shards {
		highest = max(highest, p.Position.Generation())
	}
	if highest.AfterRenewal() > shard.MaxGeneration {
		highest = 0
	}
	return highest.AfterRenewal()
}

// renewAll returns once every locked shard is in its lock's generation, or a later one.
func (c *Cluster) renewAll(ctx context.Context, locks []*lock) error {
	order := rand.Perm(c.shards) // Neighbours may share their nodes.
	return eachShardBy(ctx, c.shards, renewalsAtOnce*len(c.router.Layout().Groups), func(ctx context.Context, turn shard.ID) error {
		l := locks[order[turn]]
		if l == nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, route.MaxWriteTimeout)
		defer cancel()
		for {
			done, err := c.renew(ctx, l)
			if done {
				return err
			}
			if late := clock.Sleep(ctx, retryPause); late != nil {
				return fmt.Errorf("give shard %d new positions: %w", l.shard, cmp.Or(err, late))
			}
		}
	})
}

// renew asks a shard's primary for a renewal (S14), unless one has followed the lock. It
// reports whether there is no use in asking again. A request that comes late names a
// generation that the shard has reached, and so changes nothing.
func (c *Cluster) renew(ctx context.Context, l *lock) (done bool, err error) {
	rows, at, err := c.get(ctx, l.shard, l.key)
	if err != nil {
		return false, err
	}
	if l.seen = at.Generation(); l.seen >= l.Generation {
		return true, nil
	}
	if !rows[0].Exists() || l.counted && l.lostBelow() { // Once renewed, it would pass for a shard that has all its rows.
		return true, lostDuringRestore(l.shard)
	}
	primary := survey.Shard(ctx, c.router, l.shard).Config(l.shard).Primary().Node
	if primary == "" {
		return false, nil
	}
	asked := c.router.Do(ctx, &wire.Request{Verb: wire.Renew, Shard: l.shard, Generation: l.Generation}, route.Plan{Node: primary, Timeout: attemptLife})
	if asked.Err != nil {
		return asked.Err.Code == wire.NoPerm || asked.Err.Code == wire.Invalid, asked.Err
	}
	return false, nil
}
