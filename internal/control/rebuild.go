package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Strays returns the nodes that wait for the store to be rebuilt.
func (c *Client) Strays(ctx context.Context) ([]Stray, error) {
	reply, err := c.pool.commit(ctx, txn{then: []clientv3.Op{clientv3.OpGet(strayPrefix, clientv3.WithPrefix())}})
	if err != nil {
		return nil, err
	}
	kvs := reply.Responses[0].GetResponseRange().GetKvs()
	strays := make([]Stray, len(kvs))
	for i, kv := range kvs {
		if json.Unmarshal(kv.Value, &strays[i]) != nil || strays[i].Check() != nil {
			return nil, fmt.Errorf("%s: %w", kv.Key, errBadValue)
		}
	}
	return strays, nil
}

// Reset begins a rebuild. In one step the store takes the layout's cluster and a
// new floor, and forgets every config. A swap never creates a config, so each
// shard then stays as it is until CreateConfigs gives it one.
func (c *Client) Reset(ctx context.Context, found Standing, layout *placement.Layout, floor shard.Epoch) error {
	if found.Placed && found.Cluster != layout.Cluster {
		return fmt.Errorf("%w: it holds %s, not %s", ErrWrongCluster, found.Cluster, layout.Cluster)
	}
	spec := placement.Spec{
		Shards: layout.Shards(), Nodes: len(layout.Nodes), Followers: len(layout.Holders(0)) - shard.FullSet,
		Fanout: layout.Fanout, LocalSync: layout.LocalSync, Distances: layout.Distances,
	}
	ops := []clientv3.Op{
		clientv3.OpPut(clusterKey, string(layout.Cluster)), clientv3.OpPut(floorKey, stamp(floor)),
		clientv3.OpTxn([]clientv3.Cmp{missing(specKey)}, []clientv3.Op{clientv3.OpPut(specKey, marshal(spec.WithDefaults()))}, nil),
		clientv3.OpDelete(configPrefix, clientv3.WithPrefix()), clientv3.OpDelete(strayPrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(watermarkPrefix, clientv3.WithPrefix()),
		clientv3.OpDelete(doubtKey), clientv3.OpDelete(draftKey), clientv3.OpPut(restartKey, string(waived)),
		clientv3.OpPut(abandonedKey, ""), // The operator has chosen this cluster over any other.
	}
	if ops = append(ops, putLayout(nil, layout)...); found.Cluster != layout.Cluster {
		ops = append(ops, clientv3.OpPut(supersededKey, string(found.Cluster)))
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	reply, err := c.pool.current().commit(ctx, txn{when: found.unchanged(), then: ops})
	if err == nil && !reply.Succeeded {
		return errors.New("the control store changed meanwhile")
	}
	return err
}

// CreateConfigs stores each config whose shard has none, and returns what the
// store held afterwards.
func (c *Client) CreateConfigs(ctx context.Context, configs []shard.Config) ([]shard.Config, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	return c.putConfigs(ctx, firstPuts(configs, layout))
}

// rebind follows the store through a rebuild, which may change its cluster id.
func (p *planner) rebind(ctx context.Context) error {
	s, err := p.client.Standing(ctx)
	if err == nil && s.Cluster != "" {
		p.cluster = s.Cluster
		p.client.Bind(s.Cluster, s.Floor)
	}
	return err
}
