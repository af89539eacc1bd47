package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// homesFormat is that of a manifest with homes. A program that knows none must not restore it, since the tags would be lost.
const homesFormat = 2

// noteHomes comes after the last row has been read. Homes are only ever added, so these cover every row.
func (c *Cluster) noteHomes(ctx context.Context, m *Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, route.MaxWriteTimeout)
	defer cancel()
	s := survey.UnderNewest(ctx, c.router, survey.All)
	for ; len(s.Status) == 0; s = survey.UnderNewest(ctx, c.router, survey.All) {
		if err := clock.Sleep(ctx, retryPause); err != nil {
			return fmt.Errorf("no node tells the cluster's homes: %w", err)
		}
	}
	if m.Homes = s.Layout.RegionHomes; len(m.Homes) > 0 {
		m.Format = homesFormat
	}
	return nil
}

// checkLevel refuses, before anything is locked, a cluster that cannot take the backup's homes.
func (c *Cluster) checkLevel(ctx context.Context, m *Manifest) error {
	if len(m.Homes) == 0 {
		return nil
	}
	if level, result := c.router.Level(ctx, route.Plan{}); result.Err != nil {
		return result.Err
	} else if level < shard.Level2 {
		return errors.New(`the backup has homes, which need feature level 2; "cascade status" says what holds it back`)
	}
	return m.Homes.Check()
}

// adoptHomes returns once the cluster gives the tags that the backup's did. The shards are locked meanwhile.
func (r *restore) adoptHomes(ctx context.Context) error {
	if len(r.manifest.Homes) == 0 {
		return nil
	}
	hadHomes := len(r.router.Layout().RegionHomes) > 0
	asking, cancel := context.WithTimeout(ctx, route.MaxWriteTimeout)
	defer cancel()
	for err := r.spreadHomes(asking); err != nil; err = r.spreadHomes(asking) {
		if clock.Sleep(asking, retryPause) != nil {
			return fmt.Errorf("give the cluster the backup's homes: %w", cmp.Or(ctx.Err(), err))
		}
	}
	if hadHomes {
		return clock.Sleep(ctx, route.HomesLag)
	}
	return nil
}

// spreadHomes has a node store the backup's homes, and fails unless every node that answers has them.
func (r *restore) spreadHomes(ctx context.Context) error {
	layout := r.router.Layout()
	version := layout.Version
	if !layout.RegionHomes.Keeps(r.manifest.Homes) {
		holders := layout.Holders(r.head.shard)
		result := r.router.Do(ctx, &wire.Request{Verb: wire.AdoptHomes, Shard: r.head.shard, Homes: r.manifest.Homes},
			route.Plan{Node: holders[rand.N(len(holders))], Timeout: attemptLife})
		if result.Err != nil {
			return result.Err
		}
		if err := json.Unmarshal(result.Response.Document, &version); err != nil {
			return err
		}
	}
	s := survey.UnderNewest(ctx, r.router, survey.All)
	for node, status := range s.Status {
		if status.Layout < version {
			return fmt.Errorf("node %s has not heard of them from the control store", node)
		}
	}
	return ctx.Err()
}
