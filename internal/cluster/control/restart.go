package control

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	restartKey  = keyPrefix + "restart"  // The last Restart.
	vouchPrefix = keyPrefix + "vouches/" // The last Restart that each node has vouched for.
	runsPrefix  = keyPrefix + "runs/"    // A Restart, and the runs of each node that have checked the store since.

	// maxNamedRuns is how many of a node's latest runs are kept.
	maxNamedRuns = 16
)

// ErrUnvouched reports a swap that waits for more nodes to vouch for the store.
var ErrUnvouched = errors.New(wire.Unvouched)

// Restart names one start of a member from its old folder, while the others had no quorum without it.
// A disk that was rolled back in place looks like any other, so after each such start the
// store may have forgotten swaps. Only the nodes can tell, and they vouch for it.
type Restart string

// The two values of Restart that need nobody to vouch.
const (
	NoRestart Restart = ""
	waived    Restart = "waived" // By a rebuild, or by an operator.
)

// InQuestion reports that swaps need nodes to vouch for the store.
func (r Restart) InQuestion() bool { return r != NoRestart && r != waived }

// latest holds until the next restart.
func (r Restart) latest() clientv3.Cmp {
	if r == NoRestart {
		return missing(restartKey)
	}
	return clientv3.Compare(clientv3.Value(restartKey), "=", string(r))
}

// kvService starts the names of the methods that serve keys.
const kvService = "/etcdserverpb.KV/"

// threshold keeps a member from serving keys until it is closed.
type threshold chan struct{}

func (t threshold) intercept(ctx context.Context, request any, info *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if strings.HasPrefix(info.FullMethod, kvService) {
		select {
		case <-t:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return serve(ctx, request)
}

func (t threshold) crossed() bool {
	select {
	case <-t:
		return true
	default:
		return false
	}
}

// cross records a new Restart if the member has restarted, and then lets clients in. It gives up if check fails.
// It records none if the member has the history of ranOn, which may be nil.
//
// It does not wait until etcd calls itself ready. That takes an entry which an early change of leader can lose, and which etcd repeats only after 7 s.
func (t threshold) cross(ctx context.Context, server *etcdserver.EtcdServer, restarted bool, ranOn *commit, owed *debts, check func(context.Context) error) (err error) {
	if !restarted {
		close(t)
		return nil
	}
	ctx, done := context.WithCancel(ctx)
	defer done()
	strain := 0
	retry(ctx, func() {
		term, endTerm := underLeader(ctx, server)
		defer endTerm()
		call, cancelCall := context.WithTimeout(term, callTimeout)
		defer cancelCall()
		if err = check(call); err != nil {
			done()
			return
		}
		put, cancelPut := context.WithTimeout(term, callTimeout<<strain) // Slow disks may take longer than the first try.
		defer cancelPut()
		strain = min(strain+1, maxStrain)
		if term.Err() == nil && settleRestart(put, server, ranOn, owed) == nil {
			close(t)
			done()
		}
	})
	return err
}

// settleRestart returns nil once the member's history is that of ranOn, or has a Restart from after its start.
func settleRestart(ctx context.Context, server *etcdserver.EtcdServer, ranOn *commit, owed *debts) error {
	if ranOn != nil {
		if same, err := ranOn.continuedBy(ctx, server); same || err != nil {
			return err
		}
	}
	owed.draw()
	return owed.recordRestart(ctx, server)
}

// WatchRestarts calls seen with the last Restart, if there was one, and with later
// ones, until ctx ends. It repeats one after an error or an outage.
func (c *Client) WatchRestarts(ctx context.Context, seen func(Restart) error) {
	found := func(kvs []*mvccpb.KeyValue) error { return seen(c.noteRestart(kvs[len(kvs)-1]).Restart) }
	retry(ctx, func() {
		select {
		case <-c.missedRestart: // The read answers it.
		default:
		}
		// Swaps keep losing until this read is through, so they may end only the watch.
		from, err := c.catchUp(ctx, c.awaited, clientv3.OpGet(restartKey), found)
		if err != nil {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			select {
			case <-c.missedRestart: // The member that it watches may be frozen, which takes long to show.
				cancel()
			case <-ctx.Done():
			}
		}()
		_ = from.watchPuts(ctx, &etcdserverpb.WatchCreateRequest{Key: []byte(restartKey)}, found)
	})
}

// Vouch records that a node, having heard of r, found nothing missing from the store. A late
// one has no effect, so it replaces none for a later restart.
func (c *Client) Vouch(ctx context.Context, r Restart, node shard.NodeID) error {
	_, err := c.guard(ctx, c.pool.queue, clientv3.OpTxn([]clientv3.Cmp{r.latest()}, []clientv3.Op{clientv3.OpPut(vouchPrefix+string(node), string(r))}, nil))
	return err
}

// NameRuns adds to the runs for which a node's vouch for r speaks. Only that node writes them.
func (c *Client) NameRuns(ctx context.Context, r Restart, node shard.NodeID, runs []shard.BootID) error {
	reply, err := c.guard(ctx, c.pool.queue, clientv3.OpGet(runsPrefix+string(node)))
	if err != nil {
		return err
	}
	all := runsIn(valueOf(reply.Responses[0]), r)
	added := slices.DeleteFunc(slices.Clone(runs), func(boot shard.BootID) bool { return slices.Contains(all, boot) })
	if len(added) == 0 {
		return nil
	}
	all = append(all, added...)
	value := string(r)
	for _, boot := range all[max(0, len(all)-maxNamedRuns):] {
		value += " " + strconv.FormatUint(uint64(boot), 10)
	}
	_, err = c.guard(ctx, c.pool.queue, clientv3.OpTxn([]clientv3.Cmp{r.latest()}, []clientv3.Op{clientv3.OpPut(runsPrefix+string(node), value)}, nil))
	return err
}

// runsIn leaves out what it cannot read. That only makes a swap hear more nodes.
func runsIn(value []byte, r Restart) (runs []shard.BootID) {
	list, current := strings.CutPrefix(string(value), string(r)+" ")
	for word := range strings.FieldsSeq(list) {
		if boot, err := strconv.ParseUint(word, 10, 64); current && err == nil {
			runs = append(runs, shard.BootID(boot))
		}
	}
	return runs
}

// Vouchers returns those of the nodes that have vouched for r, and the runs that they have named.
func (c *Client) Vouchers(ctx context.Context, r Restart, nodes []shard.NodeID) (found shard.Vouches, err error) {
	for some := range slices.Chunk(nodes, maxTxnShards/2) {
		var ops []clientv3.Op
		for _, node := range some {
			ops = append(ops, clientv3.OpGet(vouchPrefix+string(node)), clientv3.OpGet(runsPrefix+string(node)))
		}
		reply, err := c.guarded(ctx, ops...)
		if err != nil {
			return shard.Vouches{}, err
		}
		for i, node := range some {
			if Restart(valueOf(reply.Responses[2*i])) == r {
				found.Nodes = append(found.Nodes, node)
			}
			for _, boot := range runsIn(valueOf(reply.Responses[2*i+1]), r) {
				found.Runs = append(found.Runs, shard.Member{Node: node, Boot: boot})
			}
		}
	}
	return found, nil
}

// WaiveVouching lets swaps go ahead without the nodes that have not vouched.
func (c *Client) WaiveVouching(ctx context.Context) error {
	_, err := c.guarded(ctx, clientv3.OpPut(restartKey, string(waived)))
	return err
}
