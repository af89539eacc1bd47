package node

import (
	"context"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/server/resp"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// serveRedis takes standalone Redis clients on their own port, and cluster clients from the mesh's.
func (n *node) serveRedis(ctx context.Context, guests *link.Guests) {
	layout := n.layout.Load()
	owners := slots.New(ctx, slots.Options{Self: n.ID, Unlisted: n.standing.self, Layout: n.layout.Load, Now: clock.Now, Probe: n.probeOwner, Fed: n.reads.anyFed})
	redis := resp.NewServer(resp.Options{
		Node: n.ID, Cluster: layout.Cluster, Shards: layout.Shards(), Local: &n.reads, Router: &n.router, Logger: n.Logger, Meter: n.reads.meter,
		Authorize: resp.Authorizer(n.credentials), TimeOfDay: n.engine.time.agreed, MaxConnections: n.maxClients(), ReadOnly: n.RESPReadOnly,
		Memory: int64(memoryOf(n.Options)), SpoolDir: n.Dir, AwaitSighting: n.reads.AwaitSighting,
		HiddenPauses: n.engine.clockChecks.pauses, CheckClock: n.engine.checkClock, Owners: owners, Level: n.level, Homes: n.homes,
	})
	n.owners.Store(owners)
	n.redis.Store(redis)
	listener := resp.Secure(n.listeners.resp, n.credentials, n.handshakes)
	n.tasks.Go(func() { _ = redis.Serve(listener) })
	n.tasks.Go(func() { _ = redis.ServeCluster(guests) })
	n.stopRedis = sync.OnceFunc(func() { n.closeRedis(redis, owners) })
	n.onClose(n.stopRedis)
}

// closeRedis lets the last commands finish. On a node that is cut off they would only use up their
// time, so it gives them up once the stop has taken drainLimit.
func (n *node) closeRedis(redis *resp.Server, owners *slots.Map) {
	closing, closed := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		for clock.Sleep(closing, drainPoll) == nil {
			if !n.drainingSince.IsZero() && owners.CutOff() && time.Since(n.drainingSince) > drainLimit {
				redis.GiveUp()
				return
			}
		}
	})
	redis.Close()
	closed()
	watching.Wait()
}

func (n *node) probeOwner(ctx context.Context, id shard.NodeID) error {
	if err := n.router.open().Do(ctx, &wire.Request{Verb: wire.Locate}, route.Plan{Node: id}).Err; err != nil {
		return err
	}
	return nil // A nil *route.Error would be an error.
}

var errRedisClosed = wire.Refuse(wire.Unavailable, "this node is stopping, and takes no more Redis clients")

// probesClosedPort reports that a request may be another node's probeOwner, which must fail. A node
// answers for seconds after it has closed its Redis ports, if its last clients take that long.
func (c *client) probesClosedPort(req *wire.Request) bool {
	if req.Verb != wire.Locate || !c.ofNode || c.shared {
		return false
	}
	redis := c.node.redis.Load()
	return redis != nil && (redis.Closing() || c.node.owners.Load().Departed())
}

// startHandOver answers a wire.HandOver. It takes the place of a read that waits.
func (c *client) startHandOver(req *wire.Request) {
	if reads := &c.node.reads; !c.enter(req.Verb, 0) {
		c.out = reads.refuse(req, reads.overloaded()).Append(c.out)
		return
	}
	out, id, since := &wire.Response{Call: req.Call, Verb: req.Verb}, req.Shard, req.Since
	go func() {
		defer c.leave(out.Verb, 0)
		if redis := c.node.redis.Load(); redis != nil && redis.HandOver(c.ctx, id, since) {
			out.Count = 1
		}
		_ = c.send(out) // The connection's reader meets any error too.
	}()
}

// expectDeparture answers a wire.Depart.
func (c *client) expectDeparture(req *wire.Request) {
	if owners := c.node.owners.Load(); owners != nil {
		owners.ExpectDeparture(shard.NodeID(req.Tag))
	}
	c.out = (&wire.Response{Call: req.Call, Verb: req.Verb}).Append(c.out)
}

// anyFed reports whether any copy has a recent proof.
func (r *reads) anyFed() bool {
	now := clock.Now()
	for id := range r.copyViews {
		if proven := r.copyViews[id].heardAt(); proven != 0 && now.Sub(proven) <= unfedAfter {
			return true
		}
	}
	return false
}
