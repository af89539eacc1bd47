package cascade

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

type (
	// ShardID names a shard. Shards are numbered from zero.
	ShardID = shard.ID
	// Position is a place in one shard's log. A key's version is one too.
	Position = shard.Position
	// Epoch rises with each change of a shard's primary or secondaries.
	Epoch = shard.Epoch
	// NodeID is a node's name.
	NodeID = shard.NodeID
	// Region names a set of hosts with short links between them.
	Region = shard.Region
	// Zone names the hosts of a region that may fail together.
	Zone = shard.Zone
	// Node is where a node runs and listens.
	Node = placement.Node
)

// DefaultAddr is the first node of a default `cascade dev`.
const DefaultAddr = "127.0.0.1:7016"

// Options configure a Client. The zero value is right for most.
type Options struct {
	// Region is where the client runs. The default is the dialled node's.
	Region Region
	// Zone is where the client runs within its region. It then prefers the
	// followers or gateways of that zone. The default is none.
	Zone Zone
	// Prefer is the follower to read from whenever it is healthy and holds the
	// shard. By default a client draws one, and a busy client takes them in turn.
	Prefer NodeID
	// Timeout bounds a call that has no deadline of its own. The default is 15
	// seconds, which outlasts a failover.
	Timeout time.Duration
	// Credentials names a client's folder from `cascade init` or `cascade token
	// add`. Each new connection reads it again, so its files can be replaced while
	// the program runs. Leave it empty for a cluster without credentials.
	Credentials string
	// Database is that of the client's sessions. Session.In reaches any other.
	// The default is that of a confined token, or else 0.
	Database Database
}

// Client is a connection to a cluster. It is safe for concurrent use, and a
// program needs only one. Its data methods are those of its default Session.
type Client struct {
	*Session
	router   *route.Router
	birth    route.Birth
	grown    atomic.Bool    // The birth lowers no read's age any more.
	born     *route.Moment  // Just after the birth, for tokens of many shards.
	start    *route.Session // Positions from after the birth, for tokens.
	shards   int
	database Database
	timeout  time.Duration

	keepsBarriersUntil atomic.Int64 // A shard.Instant. See barrierRest.

	listening listening
}

// Dial connects to a cluster through any node's address, or through the first
// to answer of several that are separated by commas. Given gateways' addresses
// in place of nodes', it sends its requests through one, and moves on when that fails.
func Dial(ctx context.Context, addr string, opts Options) (*Client, error) {
	birth := route.NewBirth()
	credentials, err := auth.Load(opts.Credentials)
	if err != nil {
		return nil, err
	}
	router, err := route.Dial(ctx, route.Seeds(addr), route.Options{Region: opts.Region, Zone: opts.Zone, Prefer: opts.Prefer, Credentials: credentials, Thin: true})
	if err != nil {
		return nil, err
	}
	if within := router.Within(); within != nil && opts.Database == 0 {
		opts.Database = within.Database
	}
	c := &Client{router: router, birth: birth, born: route.NameMoment(), shards: router.Layout().Shards(), timeout: opts.Timeout, database: opts.Database}
	c.Session, c.start = c.NewSession(), c.NewSession().seen
	c.listening = newListening(router)
	return c, nil
}

// Close ends every call in flight and closes the connections.
func (c *Client) Close() error {
	c.listening.end(errUnsubscribed)
	c.router.Close()
	return nil
}

// Region returns the region that the client reads from when it can.
func (c *Client) Region() Region { return c.router.Region() }

// Nodes returns the cluster's nodes, as last heard. A client that has dialled gateways
// first asks one, if it has not needed the nodes yet, and returns none if that fails.
func (c *Client) Nodes() []Node {
	ctx := context.Background()
	layout, failed := c.router.WholeLayout(ctx, c.plan(ctx))
	if failed != nil {
		return nil
	}
	return slices.Clone(layout.Nodes)
}

// Shards returns the number of shards, which never changes.
func (c *Client) Shards() int { return c.shards }

// Location says which nodes hold a shard.
type Location struct {
	Shard       ShardID
	Epoch       Epoch
	Primary     NodeID
	Secondaries []NodeID
	Followers   []NodeID
}

// Locate returns a shard's sync set, as a near node or the client last heard it.
func (c *Client) Locate(ctx context.Context, id ShardID) (Location, error) {
	if _, failed := c.router.WholeLayout(ctx, c.plan(ctx)); failed != nil {
		return Location{}, failed
	}
	result := c.router.Do(ctx, &wire.Request{Verb: wire.Locate, Shard: id}, c.plan(ctx))
	if result.Err != nil {
		return Location{}, result.Err
	}
	config := result.Response.Config
	at := Location{Shard: id, Epoch: config.Epoch, Primary: config.Primary().Node, Secondaries: shard.Nodes(config.Secondaries())}
	for _, node := range c.router.Layout().Holders(id) {
		if _, member := config.Listed(node); !member {
			at.Followers = append(at.Followers, node)
		}
	}
	return at, nil
}

// plan gives a call that blocks the client's timeout, unless ctx has a deadline.
func (c *Client) plan(ctx context.Context) route.Plan {
	if _, ok := ctx.Deadline(); ok {
		return route.Plan{Single: true}
	}
	return route.Plan{Timeout: c.timeout, Single: true}
}
