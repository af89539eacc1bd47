package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Errors that say why the store cannot be used. Any other error means that it
// did not answer.
var (
	// ErrNoCluster reports a store that holds no cluster: it is new, or was emptied.
	ErrNoCluster = errors.New("the control store holds no cluster")
	// ErrWrongCluster reports a store that holds another cluster.
	ErrWrongCluster = errors.New("the control store belongs to another cluster")
	// ErrUnbound reports a call on a Client that has not been told its cluster.
	ErrUnbound = errors.New("the control client has no cluster id yet")
)

// Options configures a Client.
type Options struct {
	Endpoints []string // HOST:PORT of each member.
	// Logger, if set, is told of a long wait, and of members that move. A node must set it.
	Logger *slog.Logger
	// OnLearned, if set, makes the client follow a store that grows. It gets what to pass as Learned at the next start.
	OnLearned func(Learned)
	Learned   Learned
	// Dialer, if set, opens the connections.
	Dialer func(ctx context.Context, addr string) (net.Conn, error)
	// Credentials are a server's, or nil for a store that has none.
	Credentials *auth.Credentials
	// Cluster binds the client, if the id is known already. Otherwise Register does.
	Cluster shard.ClusterID
	// Examines makes the client tell the members its time, and record the restarts of outside
	// ones (S10). A node must set it. An operator's machine should not, whatever its clock says.
	Examines bool
	// Frugal makes the client keep one connection, and not one to each member.
	Frugal bool
	// Machine goes with a node's registration.
	Machine shard.MachineID
	// NoSnapshotRestores makes a planner turn that setting on, unless an operator has turned it off. See placement.Policy.
	NoSnapshotRestores bool

	recognize recognizer // Dial sets it.

	// Only tests set these.
	clockAhead time.Duration
	extraTime  time.Duration // For each call.
	allRun     nodeRoll
}

// Client talks to the control store. It is safe for concurrent use.
//
// A Client is bound to one cluster id, and every method but Cluster takes
// effect only if the store holds that id. Every method but WatchLayout gives up
// after a second without an answer, or up to five if the last one did too, and
// leaves retrying to its caller. Swaps and large reads wait longer.
type Client struct {
	options       Options
	pool          *pool
	cluster       atomic.Pointer[shard.ClusterID]
	witness       witness
	missedRestart chan struct{} // Gets a value when a swap shows one that WatchRestarts has not.
	restartSeen   atomic.Pointer[datedRestart]
	hearing       hearing
	refusal       atomic.Pointer[string]
	levels        atomic.Pointer[shard.Levels]
}

// Dial returns at once, and connects in the background.
func Dial(o Options) (*Client, error) {
	if o.Credentials != nil && !o.Credentials.IsServer() {
		return nil, fmt.Errorf("the control store takes no token; name the folder %q with --credentials", auth.Node)
	}
	c := &Client{options: o, witness: witness{alerts: make(chan struct{}, 1)}, missedRestart: make(chan struct{}, 1)}
	c.cluster.Store(&o.Cluster)
	o.recognize = c.recognize
	var err error
	if c.pool, err = newPool(o); err != nil {
		return nil, err
	}
	c.NoteLevels(shard.Levels{})
	return c, nil
}

// Close drops the connections.
func (c *Client) Close() { c.pool.close() }

// Cluster returns the id of the cluster that the store holds, or ErrNoCluster.
// It does not bind the client.
func (c *Client) Cluster(ctx context.Context) (shard.ClusterID, error) {
	reply, err := c.pool.commit(ctx, txn{then: []clientv3.Op{clientv3.OpGet(clusterKey)}})
	if err != nil {
		return "", err
	}
	id := valueOf(reply.Responses[0])
	if id == nil {
		return "", ErrNoCluster
	}
	return shard.ClusterID(id), nil
}

// committer is a way to send a transaction.
type committer func(context.Context, txn) (*clientv3.TxnResponse, error)

// guard runs ops through commit, but only in the client's cluster, and only if
// the store has not gone back.
func (c *Client) guard(ctx context.Context, commit committer, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	cluster, seen := *c.cluster.Load(), c.witness.recall()
	if cluster == "" {
		return nil, ErrUnbound
	}
	if seen.accusation != "" {
		return nil, fmt.Errorf("%w: %s", ErrLost, seen.accusation)
	}
	reply, err := commit(ctx, txn{
		when:      seen.conditionsIn(cluster),
		then:      append(slices.Clip(ops), clientv3.OpGet(swapsKey)),
		otherwise: storeStateOps(),
	})
	if err != nil {
		return nil, err
	}
	if !reply.Succeeded {
		c.witness.alert()
		return nil, cmp.Or(c.judge(seen, storeStateOf(reply.Responses)), ErrRebuilt)
	}
	c.Remember(seen.floor, entryOf(reply.Responses[len(ops)]).GetVersion())
	return reply, nil
}

// guarded runs ops as one linearizable transaction in the client's cluster. The
// transaction may run more than once.
func (c *Client) guarded(ctx context.Context, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	return c.guard(ctx, c.pool.commit, ops...)
}

// valueOf returns the value that a get found, or nil.
func valueOf(op *etcdserverpb.ResponseOp) []byte {
	return entryOf(op).GetValue()
}
