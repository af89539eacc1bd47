package control

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Geography returns the layout of whichever cluster the store holds. Before the shards
// are placed, that has only the table of regions. The client need not be bound.
func (c *Client) Geography(ctx context.Context) (*placement.Layout, error) {
	reply, err := c.pool.queue(ctx, txn{then: []clientv3.Op{clientv3.OpGet(specKey), clientv3.OpGet(layoutKey, clientv3.WithKeysOnly())}})
	if err != nil {
		return nil, err
	}
	if entryOf(reply.Responses[1]) != nil {
		layout, err := c.LastLayout(ctx)
		if err != nil || layout != nil {
			return layout, err
		}
	}
	var spec placement.Spec
	if stored := valueOf(reply.Responses[0]); stored == nil {
		return nil, ErrNoCluster
	} else if json.Unmarshal(stored, &spec) != nil {
		return nil, fmt.Errorf("%s: %w", specKey, errBadValue)
	}
	return &placement.Layout{Distances: spec.Distances}, nil
}

// founders leaves out the nodes whose regions the table lacks. They refuse to start,
// but an earlier release may have left their registrations.
func (p *planner) founders(known map[shard.NodeID]registration) map[shard.NodeID]registration {
	known = maps.Clone(known)
	maps.DeleteFunc(known, func(_ shard.NodeID, r registration) bool { return p.spec.Distances.Unlisted(r.Region) })
	return known
}

// firstPlan is placement.Plan for nodes whose regions are plausible.
func (p *planner) firstPlan(nodes []placement.Node) (placement.Layout, error) {
	if len(p.spec.Distances.Regions) == 0 {
		if err := placement.CheckRegionNames(nodes); err != nil {
			return placement.Layout{}, err
		}
	}
	return placement.Plan(p.spec, nodes)
}

// checkTable compares --regions with the cluster's table. Once the shards are placed, only
// a command changes that, and a member must start whether or not its file has kept up.
func (p *planner) checkTable(ctx context.Context, given placement.Distances) error {
	now, err := p.client.Geography(ctx)
	switch {
	case err != nil || now.Distances.Equal(given):
		return err
	case now.Shards() == 0:
		return fmt.Errorf("%w: this cluster was made with --regions %v, not %v; give the same flags, or none of them", ErrSpec, now.Distances, given)
	case len(given.Regions) > 0:
		p.log.Warn(`--regions differs from the cluster's table, and is not used; "cascade regions set" changes the table`)
	}
	return nil
}
