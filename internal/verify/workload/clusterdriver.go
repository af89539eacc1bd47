package workload

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/verify/history"
)

const (
	clusterClients = 3
	// keptUnnamed is how long a connection outlasts its node's shards. Stock clients hang up
	// sooner or later, and one that is kept lacks the protection of a new one (R3).
	keptUnnamed = 4 * time.Second
)

var errMoved = fmt.Errorf("%w: MOVED", cascade.ErrUnavailable)

// clusterDriver is a Redis Cluster client with replica reads. It sends READONLY, carries no
// position, and goes wherever the last node that it asked has said.
type clusterDriver struct {
	actor
	seeds  []string               // The standalone ports of its region.
	owners []string               // By shard. Nil after trouble.
	nodes  map[string]*respDriver // By address.
	named  map[string]time.Time   // When each was last an owner.
}

// runClusterClient is a session whose reads must never go backwards, whichever nodes give them.
func (a actor) runClusterClient(ctx context.Context, region cascade.Region) {
	d := &clusterDriver{actor: a, nodes: map[string]*respDriver{}, named: map[string]time.Time{}}
	defer func() { d.hangUp(time.Now()) }()
	for _, n := range a.nodes {
		if n.Region == region {
			d.seeds = append(d.seeds, n.RESP)
		}
	}
	c := a.newClient()
	c.driver = d
	routed := func(act func(context.Context)) func(context.Context) {
		return func(ctx context.Context) {
			if d.owners != nil || d.discover(ctx) {
				act(ctx)
			}
		}
	}
	read := func(via history.Via) func(context.Context) {
		return routed(func(ctx context.Context) {
			c.via = via
			c.read(ctx, c.newOp(history.Get, c.sharedTag(), history.Item{Slot: c.valueSlot()}))
		})
	}
	write := routed(func(ctx context.Context) {
		c.via = history.Extended
		op := c.newOp(history.Put, c.sharedTag(), c.stored(history.Slot(1+c.IntN(briefSlot-1))))
		c.write(ctx, d, op, manner{firstTimeout: attemptTimeout})
		c.read(ctx, c.newOp(history.Get, op.Tag, history.Item{Slot: op.Items[0].Slot}))
	})
	c.keepActing(ctx, []choice{{43, read(history.Plain)}, {43, read(history.Extended)}, {9, write}, {5, func(context.Context) { d.owners = nil }}}, 1)
}

// discover asks any node of the region for the owners. One of the first release knows none.
func (d *clusterDriver) discover(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	conn, err := dialRESP(ctx, d.seeds[d.IntN(len(d.seeds))], d.options.Credentials)
	if err != nil {
		return false
	}
	defer conn.close()
	var ranges []reply
	if conn.pipeline(ctx, [][]string{{"CLUSTER", "SLOTS"}}, func(r reply) { ranges = r.list }) != nil {
		return false
	}
	owners := make([]string, d.Shards)
	for _, r := range ranges {
		if !r.is("::*") || !r.list[2].is("$:$*") || r.list[0].number < 0 || r.list[1].number >= shard.MaxShards {
			return false
		}
		node := r.list[2].list
		for id := int(r.list[0].number) * d.Shards / shard.MaxShards; id <= int(r.list[1].number)*d.Shards/shard.MaxShards; id++ {
			owners[id] = net.JoinHostPort(string(node[0].text), fmt.Sprint(node[1].number))
		}
	}
	if slices.Contains(owners, "") {
		return false
	}
	d.owners = owners
	d.hangUp(time.Now().Add(-keptUnnamed))
	for _, addr := range owners {
		d.named[addr] = time.Now()
	}
	return true
}

// hangUp closes the connections to nodes that were last named before a time.
func (d *clusterDriver) hangUp(before time.Time) {
	for addr, node := range d.nodes {
		if d.named[addr].Before(before) {
			node.disconnect()
		}
	}
}

// at makes one attempt on the owner of an op's shard.
func (d *clusterDriver) at(ctx context.Context, op *history.Op, attempt func(*respDriver) error) error {
	if d.owners == nil && !d.discover(ctx) {
		return fmt.Errorf("%w: nothing was sent, since no node named the owners", cascade.ErrUnavailable)
	}
	addr := d.owners[d.ShardOf[op.Tag]]
	if d.nodes[addr] == nil {
		known := history.Node(slices.IndexFunc(d.Recorder.nodes, func(n cascade.Node) bool { return n.Addr == addr }) + 1)
		d.nodes[addr] = &respDriver{Recorder: d.Recorder, pick: func() history.Node { return known }, clusterAddr: addr, readOnly: true}
	}
	err := attempt(d.nodes[addr])
	if err != nil {
		d.owners = nil
	}
	return err
}

func (d *clusterDriver) get(ctx context.Context, op *history.Op) error {
	return d.at(ctx, op, func(node *respDriver) error { return node.get(ctx, op) })
}

func (d *clusterDriver) scan(ctx context.Context, op *history.Op, p page) error {
	return d.at(ctx, op, func(node *respDriver) error { return node.scan(ctx, op, p) })
}

func (d *clusterDriver) write(ctx context.Context, op *history.Op, requestID string) error {
	return d.at(ctx, op, func(node *respDriver) error { return node.write(ctx, op, requestID) })
}

func (r reply) moved() bool { return r.kind == '-' && strings.HasPrefix(string(r.text), "MOVED ") }
