package bench

import (
	"context"
	"fmt"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

// GatewaysOf returns the addresses of a cluster's gateways, for Options.Gateways.
func GatewaysOf(c *devcluster.Cluster) (addrs []string) {
	for _, g := range c.Gateways {
		addrs = append(addrs, g.RESP)
	}
	return addrs
}

// findPools asks each gateway for its region. If there are any, each of the crowd's regions must have one.
func (l *Load) findPools(ctx context.Context, regions []shard.Region) (map[shard.Region][]string, error) {
	pools := map[shard.Region][]string{}
	for _, addr := range l.opts.Gateways {
		router, err := route.Dial(ctx, []string{addr}, route.Options{Credentials: l.opts.Credentials})
		if err != nil {
			return nil, fmt.Errorf("gateway %s: %w", addr, err)
		}
		if router.Close(); !router.UsesGateways() {
			return nil, fmt.Errorf("%s is a node, not a gateway", addr)
		}
		pools[router.Region()] = append(pools[router.Region()], addr)
	}
	for _, region := range regions {
		if len(pools) > 0 && pools[region] == nil {
			return nil, fmt.Errorf("none of the gateways is in %s, where the crowd has clients", region)
		}
	}
	return pools, nil
}
