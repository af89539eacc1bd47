package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
)

// changeKey is put with every layout. It holds what leads there from the version
// before, or nothing if that is unknown or large. Nodes watch it, and not the layout.
const changeKey = keyPrefix + "change"

// maxChangeBytes is roughly where a large cluster's compressed layout is no larger.
const maxChangeBytes = 64 << 10

var (
	// errOvertaken makes a writer start again from what the store holds.
	errOvertaken = errors.New("someone else changed the layout")
	errMissed    = errors.New("a change of the layout was missed")
	errUnplaced  = errors.New("the cluster still waits for its first nodes; if it had some, its store was emptied, so run `cascade recover`")
)

// putLayout returns the operations that store a layout. old may be nil.
func putLayout(old, next *placement.Layout) []clientv3.Op {
	return append(announceLayout(old, next), clientv3.OpPut(layoutKey, encodeLayout(next)), clientv3.OpDelete(baseKey))
}

// announceLayout returns the puts that go with every new layout.
func announceLayout(old, next *placement.Layout) []clientv3.Op {
	change := ""
	if old != nil && old.Needs == next.Needs { // A program that is left behind must not follow by changes.
		if change = marshal(placement.Diff(old, next)); len(change) > maxChangeBytes {
			change = ""
		}
	}
	ops := []clientv3.Op{clientv3.OpPut(changeKey, change), clientv3.OpPut(digestKey, digestOf(next))}
	if next.Needs != 0 {
		ops = append(ops, clientv3.OpPut(needsKey, fmt.Sprint(next.Needs)))
	}
	return ops
}

// swap runs ops if the condition holds.
func (c *Client) swap(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) error {
	_, reply, err := c.bulk(ctx, clientv3.OpTxn(when, ops, nil))
	if err == nil && !reply.Responses[0].GetResponseTxn().GetSucceeded() {
		return errOvertaken
	}
	return err
}

func (c *Client) replaceLayout(ctx context.Context, old, next *placement.Layout) error {
	if next.Version == old.Version {
		return nil
	}
	return c.swap(ctx, stampIs(layoutKey, old.Version), putLayout(old, next)...)
}

// Order changes the stored layout as placement.Layout.Edit does, and returns the
// result. It binds the client to the store's cluster. change may run more than once.
func (c *Client) Order(ctx context.Context, change func(*placement.Layout) error) (*placement.Layout, error) {
	var s StoreState
	var err error
	electing, answered := context.WithTimeout(ctx, orderPatience)
	defer answered()
	retry(electing, func() {
		if s, err = c.StoreState(ctx); err == nil || errors.Is(err, ErrTooOld) {
			answered()
		}
	})
	if errors.Is(err, ErrTooOld) {
		return nil, err
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("%w; check --control", err)
	}
	if !s.Placed {
		return nil, errUnplaced
	}
	c.Bind(s.Cluster, s.Floor)
	return c.Amend(ctx, change)
}

// Amend is Order for a client that is bound already, as a node's is.
func (c *Client) Amend(ctx context.Context, change func(*placement.Layout) error) (*placement.Layout, error) {
	for {
		if next, err := c.tryOrder(ctx, change); !errors.Is(err, errOvertaken) {
			return next, err
		}
	}
}

func (c *Client) tryOrder(ctx context.Context, change func(*placement.Layout) error) (*placement.Layout, error) {
	old, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	if old == nil {
		return nil, errUnplaced
	}
	next, err := old.Edit(change)
	if err == nil {
		err = c.replaceLayout(ctx, old, next)
	}
	return next, err
}

// Latest is Layout for a command that outlasts a rebuild of its cluster's store. A node must not use it.
func (c *Client) Latest(ctx context.Context) (*placement.Layout, error) {
	s, err := c.StoreState(ctx)
	if err != nil {
		return nil, err
	}
	if s.Cluster == *c.cluster.Load() && s.Floor > c.Floor() {
		c.Bind(s.Cluster, s.Floor)
	}
	return c.Layout(ctx)
}

// WatchLayout calls changed with each layout after the one that the caller has, in
// rising order, though it may skip some. have may be nil. It outlasts outages and
// compaction, and returns only when ctx ends.
func (c *Client) WatchLayout(ctx context.Context, have *placement.Layout, changed func(*placement.Layout)) {
	if have == nil {
		have = new(placement.Layout)
	}
	retry(ctx, func() {
		defer c.hearing.lose()
		c.pool.awaitAny(ctx)
		floor := c.Floor()
		take := func(layout *placement.Layout) error {
			if layout == nil || layout.Cluster != *c.cluster.Load() || layout.Version <= have.Version {
				return nil
			}
			if err := c.checkTags(floor, have, layout); err != nil {
				return err
			}
			if layout.Version > have.Version+1 {
				c.witness.alert() // A rebuild skips versions.
			}
			have = layout
			changed(layout)
			return nil
		}
		// A lasting failure shows in Unreached, so it is only retried here.
		stored, from, err := c.renewLayout(ctx, have)
		if err != nil {
			return
		}
		if c.hearAgain(); take(stored) != nil {
			return
		}
		_ = from.watchPuts(ctx, &etcdserverpb.WatchCreateRequest{Key: []byte(changeKey)}, func(kvs []*mvccpb.KeyValue) error {
			layout, err := nextLayout(have, kvs)
			if err != nil {
				return err
			}
			return take(layout)
		})
	})
}

// nextLayout applies the changes that a watch has found.
func nextLayout(have *placement.Layout, kvs []*mvccpb.KeyValue) (*placement.Layout, error) {
	changes := make([]placement.Change, len(kvs))
	for i, kv := range kvs {
		if json.Unmarshal(kv.Value, &changes[i]) != nil {
			return nil, errMissed
		}
	}
	return have.Apply(changes...)
}
