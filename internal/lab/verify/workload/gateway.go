package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// Gateway is one that Redis clients use, beside the nodes. The history numbers it after them.
type Gateway struct {
	Name, Addr string
	MaxAge     time.Duration // What it was started with.
}

// Gateways returns those that the workload uses.
func (r *Recorder) Gateways() []Gateway { return r.options.Gateways }

// gatewayAt returns nil for a node.
func (r *Recorder) gatewayAt(node history.Node) *Gateway {
	if i := int(node) - 1 - len(r.nodes); i >= 0 {
		return &r.options.Gateways[i]
	}
	return nil
}

// anyServer returns where the actor's next Redis connection goes.
func (a actor) anyServer() history.Node {
	if a.throughGateways {
		return history.Node(len(a.nodes) + 1 + a.IntN(len(a.options.Gateways)))
	}
	return a.anyNode()
}

// dialGateways opens Go clients that know only the gateways: one for each of those, and some that only write.
func (r *Recorder) dialGateways(ctx context.Context) error {
	var addrs []string
	for _, g := range r.options.Gateways {
		addrs = append(addrs, g.Addr)
	}
	dial := func() (*cascade.Client, error) {
		return cascade.Dial(ctx, strings.Join(addrs, ","), cascade.Options{Credentials: r.options.Credentials})
	}
	for i := range addrs {
		shared, err := dial()
		if err != nil {
			return err
		}
		r.behindGateways = append(r.behindGateways, shared)
		own, err := dial()
		if err != nil {
			return err
		}
		r.writers = append(r.writers, &writer{client: own, timeout: writerTimeouts[(1+i)%len(writerTimeouts)]})
	}
	return nil
}

// launchThroughGateways gives the gateways clients of every kind that the nodes have, and some pools.
func (r *Recorder) launchThroughGateways(ctx context.Context, launch func(func(actor))) {
	if len(r.options.Gateways) == 0 {
		return
	}
	through := func(task func(actor)) {
		launch(func(a actor) {
			a.throughGateways = true
			task(a)
		})
	}
	for number := range r.options.Clients {
		if number%4 == 2 { // That one's private tag is in use, and a Go client needs none.
			through(func(a actor) { a.runClient(ctx, 0) })
		} else {
			through(func(a actor) { a.runGatewayClient(ctx, number) })
		}
	}
	through(func(a actor) { a.watch(0) })
	for range pipers {
		through(func(a actor) { a.keepPiping(ctx) })
	}
	for range transactors {
		through(func(a actor) { a.keepTransacting(ctx) })
	}
	through(func(a actor) { a.keepScripting(ctx) })
}

// runGatewayClient runs a session that carries no position. It moves to another gateway by reconnecting, or
// by a token. Or else it is a pool of two connections to one gateway, which it uses in turn with no token.
func (a actor) runGatewayClient(ctx context.Context, number int) {
	c, pick := a.newClient(), a.anyServer
	if number%4 == 3 {
		home := a.anyServer()
		pick = func() history.Node { return home }
	}
	d := &respDriver{Recorder: a.Recorder, pick: pick, readOnly: true, pooled: number%4 == 3}
	spare := new(*d)
	defer d.disconnect()
	defer spare.disconnect()
	mix := c.plainMix(d, spare, history.Tag(sharedTags+number))
	if number%4 == 1 {
		mix, c.highest = c.extendedMix(d), nil
	}
	c.keepActing(ctx, mix, 1)
}

// Tally is what came of the plain INCRs through one gateway.
type Tally struct {
	Confirmed int
	Refused   error // The first error reply.
	Broken    error // The first connection that ended.
	Wrong     error // The first sum or read that the increments do not explain.
}

// Count increments a key in every shard through a gateway, as an application does, and reads it on another
// connection, until the result is called. A shard's count ends with its connection. The keys are no part of the history.
func (r *Recorder) Count(ctx context.Context, g Gateway) (stop func() Tally) {
	running, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var counters []*counter
	for _, shard := range r.Covered() {
		c := &counter{key: r.looseKey(shard), writer: r.gatewayDriver(g), reader: r.gatewayDriver(g)}
		counters = append(counters, c)
		group.Go(func() {
			for c.Broken == nil && Sleep(running, steadyPause) {
				c.step(ctx)
			}
			c.writer.disconnect()
			c.reader.disconnect()
		})
	}
	return func() (all Tally) {
		cancel()
		group.Wait()
		for _, c := range counters {
			c.settle(ctx, r.Client())
			all = Tally{all.Confirmed + c.Confirmed, cmp.Or(all.Refused, c.Refused), cmp.Or(all.Broken, c.Broken), cmp.Or(all.Wrong, c.Wrong)}
		}
		return all
	}
}

// looseKey returns a new key in a shard, which no scan of the workload meets.
func (r *Recorder) looseKey(shard int) string {
	return "{" + r.TagName(r.ledgers[shard].tag) + "}#" + r.newRequestID()
}

func (r *Recorder) gatewayDriver(g Gateway) *respDriver {
	return &respDriver{Recorder: r, pick: func() history.Node { return r.nodeNamed(cascade.NodeID(g.Name)) }}
}

// counter is one key of a Count.
type counter struct {
	Tally
	key            string
	writer, reader *respDriver
	sum            int64 // The last that was confirmed.
	unknown        int64 // Increments since then that got UNKNOWN.
}

// ask reports whether the command was served.
func (c *counter) ask(ctx context.Context, d *respDriver, command string) (r reply, served bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c.Broken = d.pipeline(ctx, [][]string{{command, c.key}}, func(got reply) { r = got })
	c.Refused = cmp.Or(c.Refused, r.err())
	return r, c.Broken == nil && r.err() == nil
}

func (c *counter) step(ctx context.Context) {
	r, served := c.ask(ctx, c.writer, "INCR")
	if errors.Is(r.err(), cascade.ErrUnknown) {
		c.unknown++
	}
	if !served {
		return
	}
	c.expect("before an INCR", r.number-1)
	c.sum, c.unknown, c.Confirmed = r.number, 0, c.Confirmed+1
	if r, served = c.ask(ctx, c.reader, "GET"); served {
		seen, _ := strconv.ParseInt(string(r.text), 10, 64) // An absent key counts as zero.
		c.expect("on another connection", seen)
	}
}

// settle compares the cluster's count with what was answered. So an increment that lost its connection must not have landed.
func (c *counter) settle(ctx context.Context, client *cascade.Client) {
	item, err := client.Get(ctx, c.key, cascade.MaxAge(0))
	seen, _ := strconv.ParseInt(string(item.Value), 10, 64)
	if c.Refused = cmp.Or(c.Refused, err); err == nil {
		c.expect("in the end", seen)
	}
}

func (c *counter) expect(when string, seen int64) {
	if seen < c.sum || seen > c.sum+c.unknown {
		c.Wrong = cmp.Or(c.Wrong, fmt.Errorf("%s held %d %s, after %d confirmed increments and %d unknown ones", c.key, seen, when, c.sum, c.unknown))
	}
}

// GiveUp sends a write to a gateway that freeze has stopped, hangs up at once or after a short timeout, and writes the key through the Go client.
// It returns an error unless that write is the last, once thaw has returned and the gateway has closed the connection.
func (r *Recorder) GiveUp(ctx context.Context, g Gateway, shard int, timesOut bool, freeze, thaw func()) error {
	d, key := r.gatewayDriver(g), r.looseKey(shard)
	defer d.disconnect()
	opening, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	wait, err := shortTimeout, d.connect(opening) // One that times out has a connection for each request, as in PHP.
	if err == nil && !timesOut {
		wait = 0
		_, err = d.do(opening, "PING")
	}
	if err != nil {
		return err
	}
	freeze()
	sent := d.conn.sendAndLeave([]string{"SET", key, "given up"}, wait)
	_, err = r.Client().Put(ctx, key, []byte("later"))
	thaw()
	if err = errors.Join(sent, err, d.conn.awaitEnd(patience)); err != nil {
		return err
	}
	return r.expectValue(ctx, key, "later")
}
