package workload

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	clusterClients = 3
	// keptUnnamed is how long a connection outlasts the map that named its node. Stock clients hang up
	// sooner or later, and one that is kept lacks the protection of a new one (R3).
	keptUnnamed = 4 * time.Second
)

// errMoved comes only from a node of an earlier release, during an upgrade.
var errMoved = fmt.Errorf("%w: MOVED", cascade.ErrUnavailable)

// clusterDriver is a Redis Cluster client with replica reads. It sends READONLY, carries no
// position, and goes wherever the last node that it asked has said.
type clusterDriver struct {
	actor
	seeds  []string               // The standalone ports of its region.
	master string                 // Empty after trouble.
	nodes  map[string]*respDriver // By address.
	named  map[string]time.Time   // When a map last named each.
}

func (a actor) newClusterDriver(seeds []string) *clusterDriver {
	return &clusterDriver{actor: a, seeds: seeds, nodes: map[string]*respDriver{}, named: map[string]time.Time{}}
}

func (d *clusterDriver) close() { d.hangUp(time.Now()) }

// runClusterClient is a session whose reads must never go backwards, whichever nodes give them.
func (a actor) runClusterClient(ctx context.Context, region cascade.Region) {
	var seeds []string
	for _, n := range a.nodes {
		if n.Region == region {
			seeds = append(seeds, n.RESP)
		}
	}
	d := a.newClusterDriver(seeds)
	defer d.close()
	c := a.newClient()
	c.driver = d
	routed := func(act func(context.Context)) func(context.Context) {
		return func(ctx context.Context) {
			if d.master != "" || d.discover(ctx) {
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
	elsewhere := &respDriver{Recorder: a.Recorder, pick: a.anyNode, readOnly: true}
	defer elsewhere.disconnect()
	mix := []choice{
		{10, routed(func(ctx context.Context) { c.readAcrossMasters(ctx, d) })},
		{4, routed(func(ctx context.Context) { c.carryToken(ctx, d, elsewhere) })},
		{5, func(context.Context) { d.master = "" }}, {9, write}, {43, read(history.Plain)}, {29, read(history.Extended)},
	}
	c.keepActing(ctx, mix, 1)
}

// readAcrossMasters sends an MGET of two tags, renews its map, and reads the second again.
func (c *client) readAcrossMasters(ctx context.Context, d *clusterDriver) {
	c.via = history.Plain
	first := c.newOp(history.Get, c.sharedTag(), history.Item{Slot: c.valueSlot()})
	second := c.newOp(history.Get, c.sharedTag(), history.Item{Slot: c.valueSlot()})
	c.attempt(ctx, second, attemptTimeout, func(ctx context.Context) error {
		return d.at(ctx, func(node *respDriver) error {
			r, err := node.call(ctx, second, "$$", "MGET", d.keys(first)[0], d.keys(second)[0])
			if second.MaxAge = node.plainAge; err == nil {
				node.fill(second, 0, r.list[1], 0)
			}
			return err
		})
	})
	d.discover(ctx)
	c.read(ctx, c.newOp(history.Get, second.Tag, history.Item{Slot: second.Items[0].Slot}))
}

// carryToken writes, takes a token from the master of a new map, and reads on with it through a standalone connection.
func (c *client) carryToken(ctx context.Context, d *clusterDriver, elsewhere *respDriver) {
	c.via = history.Extended
	put := c.newOp(history.Put, c.sharedTag(), c.stored(history.Slot(1+c.IntN(briefSlot-1))))
	c.write(ctx, d, put, manner{firstTimeout: attemptTimeout})
	d.discover(ctx)
	read := c.newOp(history.Get, put.Tag, history.Item{Slot: put.Items[0].Slot})
	answered := c.attempt(ctx, read, attemptTimeout, func(ctx context.Context) error {
		err := d.at(ctx, func(node *respDriver) error {
			token, err := node.do(ctx, "CS.TOKEN", d.keys(read)[0])
			if err == nil {
				_, err = elsewhere.do(ctx, "CS.RESUME", string(token.text))
			}
			return err
		})
		if err != nil {
			return err
		}
		return elsewhere.get(ctx, read)
	})
	if !answered || c.percent(5) {
		elsewhere.disconnect()
	}
}

// discover asks any node of the region for its map.
func (d *clusterDriver) discover(ctx context.Context) bool {
	master := d.masterAt(ctx, d.seeds[d.IntN(len(d.seeds))])
	if master == "" {
		return false
	}
	d.hangUp(time.Now().Add(-keptUnnamed))
	d.master, d.named[master] = master, time.Now()
	return true
}

// masterAt returns the address to which a node gives all slots, or nothing.
func (r *Recorder) masterAt(ctx context.Context, addr string) string {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	conn, err := dialRESP(ctx, addr, r.options.Credentials)
	if err != nil {
		return ""
	}
	defer conn.close()
	var ranges []reply
	err = conn.pipeline(ctx, [][]string{{"CLUSTER", "SLOTS"}}, func(got reply) { ranges = got.list })
	if err != nil || len(ranges) == 0 {
		return ""
	}
	// The map of an earlier release has several masters, and any of them serves every key.
	if first := ranges[0]; first.is("::*") && first.list[2].is("$:$*") {
		node := first.list[2].list
		return net.JoinHostPort(string(node[0].text), fmt.Sprint(node[1].number))
	}
	return ""
}

// hangUp closes the connections to nodes that were last named before a time.
func (d *clusterDriver) hangUp(before time.Time) {
	for addr, node := range d.nodes {
		if d.named[addr].Before(before) {
			node.disconnect()
		}
	}
}

// at makes one attempt on the master.
func (d *clusterDriver) at(ctx context.Context, attempt func(*respDriver) error) error {
	if d.master == "" && !d.discover(ctx) {
		return fmt.Errorf("%w: nothing was sent, since no node gave a map", cascade.ErrUnavailable)
	}
	addr := d.master
	if d.nodes[addr] == nil {
		known := history.Node(slices.IndexFunc(d.Recorder.nodes, func(n cascade.Node) bool { return n.Addr == addr }) + 1)
		d.nodes[addr] = &respDriver{Recorder: d.Recorder, pick: func() history.Node { return known }, clusterAddr: addr, readOnly: true}
	}
	err := attempt(d.nodes[addr])
	if err != nil {
		d.master = ""
	}
	return err
}

func (d *clusterDriver) reach(ctx context.Context, op *history.Op) error {
	return d.at(ctx, func(node *respDriver) error { return node.reach(ctx, op) })
}

func (d *clusterDriver) get(ctx context.Context, op *history.Op) error {
	return d.at(ctx, func(node *respDriver) error { return node.get(ctx, op) })
}

func (d *clusterDriver) scan(ctx context.Context, op *history.Op, p page) error {
	return d.at(ctx, func(node *respDriver) error { return node.scan(ctx, op, p) })
}

func (d *clusterDriver) write(ctx context.Context, op *history.Op, requestID string) error {
	return d.at(ctx, func(node *respDriver) error { return node.write(ctx, op, requestID) })
}

func (r reply) moved() bool { return r.kind == '-' && strings.HasPrefix(string(r.text), "MOVED ") }
