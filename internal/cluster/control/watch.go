package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Layout returns the current layout, or nil if the planner has published none.
func (c *Client) Layout(ctx context.Context) (*placement.Layout, error) {
	return c.readLayout(ctx, getLayout())
}

func (c *Client) readLayout(ctx context.Context, get clientv3.Op) (*placement.Layout, error) {
	_, reply, err := c.bulk(ctx, get)
	if err != nil {
		return nil, err
	}
	return storedLayout(reply.Responses[0].GetResponseRange().GetKvs())
}

// bulk is guarded for large values. A small call finds an endpoint that works,
// so that the large one can be slow, and is sent only once.
func (c *Client) bulk(ctx context.Context, op clientv3.Op) (*endpoint, *clientv3.TxnResponse, error) {
	if _, err := c.guard(ctx, c.pool.queue); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	e := c.pool.proven()
	reply, err := c.guard(ctx, e.commit, op)
	return e, reply, err
}

// small is guarded for a value that fits the call which finds the endpoint.
func (c *Client) small(ctx context.Context, op clientv3.Op) (*endpoint, *clientv3.TxnResponse, error) {
	reply, err := c.guard(ctx, c.pool.queue, op)
	return c.pool.proven(), reply, err
}

// awaited is small for a value that a recovery waits for.
func (c *Client) awaited(ctx context.Context, op clientv3.Op) (*endpoint, *clientv3.TxnResponse, error) {
	reply, err := c.guard(ctx, c.pool.awaitIfFew, op)
	return c.pool.proven(), reply, err
}

// fetcher is bulk, small or awaited.
type fetcher func(context.Context, clientv3.Op) (*endpoint, *clientv3.TxnResponse, error)

// follow passes what read finds to found, and then each later put to the watched
// keys, until something fails. found never gets an empty batch.
func (c *Client) follow(ctx context.Context, fetch fetcher, read clientv3.Op, watch *etcdserverpb.WatchCreateRequest, found func([]*mvccpb.KeyValue) error) error {
	from, err := c.catchUp(ctx, fetch, read, found)
	if err != nil {
		return err
	}
	return from.watchPuts(ctx, watch, found)
}

// cursor is where a watch goes on from a read.
type cursor struct {
	endpoint *endpoint
	revision int64
}

// catchUp is the first half of follow.
func (c *Client) catchUp(ctx context.Context, fetch fetcher, read clientv3.Op, found func([]*mvccpb.KeyValue) error) (cursor, error) {
	c.pool.awaitAny(ctx)
	e, reply, err := fetch(ctx, read)
	if err != nil {
		return cursor{}, err
	}
	if kvs := reply.Responses[0].GetResponseRange().GetKvs(); len(kvs) > 0 {
		err = found(kvs)
	}
	return cursor{e, reply.Header.Revision}, err
}

// watchPuts is the second half of follow.
func (from cursor) watchPuts(ctx context.Context, watch *etcdserverpb.WatchCreateRequest, found func([]*mvccpb.KeyValue) error) error {
	// A member that is cut off from the others ends such a stream.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	stream, err := etcdserverpb.NewWatchClient(from.endpoint.conn).Watch(ctx)
	if err != nil {
		return err
	}
	go func() { from.endpoint.awaitLag(ctx, stream); cancel() }()
	watch.StartRevision = from.revision + 1
	watch.Filters = []etcdserverpb.WatchCreateRequest_FilterType{etcdserverpb.WatchCreateRequest_NODELETE}
	err = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: watch}})
	for err == nil {
		var kvs []*mvccpb.KeyValue
		if kvs, err = nextPuts(stream); len(kvs) > 0 {
			err = found(kvs)
		}
	}
	return err
}

func nextPuts(stream etcdserverpb.Watch_WatchClient) ([]*mvccpb.KeyValue, error) {
	reply, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	if reply.Canceled {
		return nil, fmt.Errorf("the control store ended a watch (compacted to %d) %s", reply.CompactRevision, reply.CancelReason)
	}
	kvs := make([]*mvccpb.KeyValue, len(reply.Events))
	for i, event := range reply.Events {
		kvs[i] = event.Kv
	}
	return kvs, nil
}

// retry repeats attempt until ctx ends, with jittered pauses that grow while
// attempts end quickly.
func retry(ctx context.Context, attempt func()) {
	for pause := minRetry; ctx.Err() == nil; pause = min(pause*3/2, maxRetry) {
		began := time.Now()
		if attempt(); time.Since(began) > bulkTimeout {
			pause = minRetry
		}
		_ = clock.Sleep(ctx, pause/2+rand.N(pause/2))
	}
}
