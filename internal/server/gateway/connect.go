package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// connect waits for the cluster, since a gateway may start before it or during an outage.
// It returns no router and no error if ctx ends first.
func (g *gateway) connect(ctx context.Context) (*route.Router, *clusterClock, error) {
	for rest, said := firstRedial, false; ; rest = min(2*rest, maxRedial) {
		router, err := g.dial(ctx)
		if err == nil {
			cluster := newClusterClock(router)
			if err = cluster.read(ctx); err == nil {
				g.checkZone(router)
				return router, cluster, nil
			}
			router.Close()
		}
		if ctx.Err() == nil && !errors.Is(err, route.Word(wire.Unavailable)) {
			return nil, nil, err
		}
		if ctx.Err() == nil && !said {
			said = true
			g.Logger.Warn("waiting for the cluster", "error", err)
		}
		if clock.Sleep(ctx, rest) != nil {
			return nil, nil, nil //nolint:nilerr // It was told to stop.
		}
	}
}

// dial returns a router of the gateway's region. That is the first seed's, even if another has answered.
func (g *gateway) dial(ctx context.Context) (*route.Router, error) {
	options := route.Options{
		Region: g.Region, Zone: g.Zone, Credentials: g.access.own, CallBytes: g.inTransit(),
		Merge: true, Delivered: g.answers.flush, Gather: poll.AwaitTurn,
	}
	router, err := route.Dial(ctx, g.Seeds, options)
	if err != nil {
		return nil, err
	}
	if err := router.CheckLevel(); err != nil {
		router.Close()
		return nil, err
	}
	if router.Within() != nil {
		router.Close()
		return nil, errors.New("a gateway's own token cannot be confined; give it the gateway folder, and its clients the confined tokens")
	}
	layout := router.Layout()
	first := slices.IndexFunc(layout.Nodes, func(n placement.Node) bool { return n.Addr == g.Seeds[0] })
	hasNode := slices.ContainsFunc(layout.Nodes, func(n placement.Node) bool { return n.Region == g.Region })
	switch {
	case g.Region == "" && first >= 0 && layout.Nodes[first].Region != router.Region():
		router.Close()
		options.Region = layout.Nodes[first].Region
		return route.Dial(ctx, g.Seeds, options)
	case g.Region != "" && !hasNode && !slices.Contains(layout.Distances.Regions, g.Region):
		router.Close()
		return nil, fmt.Errorf("the cluster has no region %q; \"cascade status\" lists its regions", g.Region)
	}
	return router, nil
}

// checkZone warns of what may be a misspelt zone. It is no error, since an application may run in a zone that has no node.
func (g *gateway) checkZone(router *route.Router) {
	inZone := func(n placement.Node) bool { return n.Region == router.Region() && n.Zone == g.Zone }
	if g.Zone != "" && !slices.ContainsFunc(router.Layout().Nodes, inZone) {
		g.Logger.Warn("no node is in this zone, so reads go to the whole region", "zone", g.Zone, "region", router.Region())
	}
}
