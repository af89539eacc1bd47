package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// respDriver uses one RESP connection at a time. An op's Via chooses between
// the plain commands and the CS. ones.
type respDriver struct {
	*Recorder
	pick func() history.Node // Where to connect next.
	node history.Node
	conn *respConn
	// clusterAddr, if set, is the one address that it uses, as part of a cluster client.
	clusterAddr string

	readOnly  bool // Its connections send READONLY.
	pooled    bool // It shares a session with every other connection to its gateway.
	multiGets int
	plainAge  time.Duration // What the present connection promises of plain reads.
}

func (d *respDriver) connect(ctx context.Context) error {
	if d.conn != nil {
		return nil
	}
	d.node = d.pick()
	addr, gateway := d.clusterAddr, d.gatewayAt(d.node)
	if gateway != nil {
		addr, d.readOnly, d.plainAge = gateway.Addr, true, gateway.MaxAge // It begins so, and is sent no setting.
	} else if addr == "" {
		addr = d.nodes[d.node-1].RESP
	}
	conn, err := dialRESP(ctx, addr, d.options.Credentials)
	if err == nil && gateway == nil {
		err = d.chooseReads(ctx, conn)
	}
	if err != nil {
		conn.close()
		return fmt.Errorf("%w: nothing was sent: %w", cascade.ErrUnavailable, err)
	}
	d.conn = conn
	return nil
}

func (d *respDriver) reach(ctx context.Context, op *history.Op) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	err := d.connect(ctx)
	op.Node = d.node
	return err
}

// chooseReads names the mode, since a node may have either as its default.
func (d *respDriver) chooseReads(ctx context.Context, conn *respConn) error {
	command := "READWRITE"
	if d.plainAge = history.DefaultAge; d.readOnly {
		command = "READONLY"
	}
	return conn.pipeline(ctx, [][]string{{command}}, func(r reply) {
		if (!d.readOnly || d.linearizable()) && r.err() == nil {
			d.plainAge = 0
		}
	})
}

// linearizable reports that every read without a position has age 0, as on the cluster port.
func (d *respDriver) linearizable() bool { return d.clusterAddr != "" }

// maybeClustered makes the next connection a cluster client's, now and then, to any node.
func (a actor) maybeClustered(d *respDriver) *respDriver {
	if d.pick, d.clusterAddr = a.anyServer, ""; !a.throughGateways && a.percent(30) {
		node := a.anyNode()
		d.pick, d.clusterAddr = func() history.Node { return node }, a.nodes[node-1].Addr
	}
	return d
}

func (d *respDriver) disconnect() {
	d.conn.close()
	d.conn = nil
}

func (d *respDriver) do(ctx context.Context, args ...string) (reply, error) {
	var last reply
	if err := d.pipeline(ctx, [][]string{args}, func(r reply) { last = r }); err != nil {
		return reply{}, err
	}
	return last, d.errorOf(last)
}

func (d *respDriver) errorOf(r reply) error {
	if d.clusterAddr != "" && r.moved() {
		return errMoved
	}
	return r.err()
}

func (d *respDriver) pipeline(ctx context.Context, commands [][]string, take func(reply)) error {
	err := d.connect(ctx)
	if err == nil {
		err = d.conn.pipeline(ctx, commands, take)
	}
	if err != nil {
		d.disconnect()
	}
	return err
}

// withValue returns a command with the key and the value of the put that an op begins with.
func (d *respDriver) withValue(command string, op *history.Op) []string {
	key := d.Key(op.Tag, op.Items[0].Slot)
	return []string{command, key, string(encode(key, op.Items[0].Value))}
}

// call sends an op's command, and checks the shape of an array that comes back.
func (d *respDriver) call(ctx context.Context, op *history.Op, shape string, args ...string) (reply, error) {
	r, err := d.do(ctx, args...)
	op.Node = d.node
	if err == nil && !r.is(shape) {
		err = malformed("%s did not get a reply shaped %q", args[0], shape)
	}
	return r, err
}

func (d *respDriver) placeAt(op *history.Op, shardAndPosition []reply) error {
	return d.place(op, int(shardAndPosition[0].number), history.Position(shardAndPosition[1].number))
}

// withReadOptions asks for an op's age. A read with no option has age 0, unless the connection is READONLY.
func (d *respDriver) withReadOptions(op *history.Op, args ...string) []string {
	if op.MaxAge == 0 && !op.Is(history.Local) && !d.readOnly {
		return args
	}
	if op.After != 0 {
		args = append(args, "AFTER", fmt.Sprint(op.After))
	}
	if op.MaxAge != history.DefaultAge || op.After == 0 && !d.readOnly {
		args = append(args, "MAXAGE", fmt.Sprint(op.MaxAge.Milliseconds()))
	}
	if op.Is(history.Local) {
		args = append(args, "LOCAL")
	}
	return args
}

func (d *respDriver) fill(op *history.Op, i int, value reply, version int64) {
	slot := op.Items[i].Slot
	op.Items[i] = saw(d.Key(op.Tag, slot), slot, value.text, value.kind != 0, history.Position(version))
}

func (d *respDriver) get(ctx context.Context, op *history.Op) error {
	key := d.Key(op.Tag, op.Items[0].Slot)
	if op.Via == history.Plain {
		r, err := d.call(ctx, op, "", "GET", key)
		if op.MaxAge = d.plainAge; err == nil {
			d.fill(op, 0, r, 0)
		}
		return err
	}
	r, err := d.call(ctx, op, "$:::", d.withReadOptions(op, "CS.GET", key)...)
	if err != nil {
		return err
	}
	if g := d.gatewayAt(d.node); g != nil {
		op.MaxAge = min(op.MaxAge, g.MaxAge)
	}
	if d.linearizable() && op.After == 0 {
		op.MaxAge = 0
	}
	return d.fillAt(op, 0, r)
}

// fillAt takes a value, shard, position and version.
func (d *respDriver) fillAt(op *history.Op, i int, r reply) error {
	if !r.is("$:::") || (r.list[0].kind == 0) != (r.list[3].number == 0) {
		return malformed("want a value, shard, position and version, which is zero exactly if the key is absent")
	}
	d.fill(op, i, r.list[0], r.list[3].number)
	return d.placeAt(op, r.list[1:])
}

func (d *respDriver) multiGet(ctx context.Context, op *history.Op) error {
	r, err := d.readMany(ctx, op, strings.Repeat("$", len(op.Items)))
	op.MaxAge = d.plainAge
	for i := 0; i < len(op.Items) && err == nil; i++ {
		d.fill(op, i, r.list[i], 0)
	}
	return err
}

func (d *respDriver) scan(ctx context.Context, op *history.Op, p page) error {
	args := []string{"CS.SCAN", d.Prefix(op.Tag), "LIMIT", fmt.Sprint(p.limit)}
	if from := p.from(&d.Header, op.Tag); from != "" {
		args = append(args, "FROM", from)
	}
	if p.reverse {
		args = append(args, "REV")
	}
	r, err := d.call(ctx, op, "*::", d.withReadOptions(op, args...)...)
	if err != nil {
		return err
	}
	var rows []row
	for pairs := r.list[0].list; len(pairs) > 0; pairs = pairs[2:] {
		if len(pairs) == 1 {
			return malformed("a key without a value")
		}
		rows = append(rows, row{key: string(pairs[0].text), value: pairs[1].text})
	}
	if op.Items, err = p.items(&d.Header, op.Tag, rows); err != nil {
		return err
	}
	return d.placeAt(op, r.list[1:])
}

// multiGetAt reads an op's items with CS.MGET.
func (d *respDriver) multiGetAt(ctx context.Context, op *history.Op) error {
	args := append([]string{"CS.MGET", fmt.Sprint(len(op.Items))}, d.keys(op)...)
	r, err := d.call(ctx, op, strings.Repeat("*", len(op.Items)), d.withReadOptions(op, args...)...)
	for i := 0; i < len(op.Items) && err == nil; i++ {
		if err = d.fillAt(op, i, r.list[i]); err == nil && op.Position != history.Position(r.list[0].list[2].number) {
			err = malformed("keys of one shard were read at different positions")
		}
	}
	return err
}

func (d *respDriver) write(ctx context.Context, op *history.Op, requestID string) error {
	if op.Via == history.Plain {
		r, err := d.call(ctx, op, "", d.withValue("SET", op)...)
		if err != nil {
			return err
		}
		return r.says("OK")
	}
	steps := d.steps(op)
	args, shape := slices.Concat([]string{"CS." + steps[0][0]}, steps[0][1:], []string{"ID", requestID}), "::"
	batch := op.Kind == history.Batch || len(steps) > 1
	switch {
	case op.Kind == history.Increment:
		shape = ":::"
	case batch:
		args, shape = slices.Concat([]string{"CS.BATCH"}, slices.Concat(steps...), []string{"ID", requestID}), "*::"
	}
	r, err := d.call(ctx, op, shape, args...)
	if err != nil {
		if op.Is(history.Repeated) {
			d.disconnect() // Ask another node next time.
		}
		return err
	}
	sum := r.list[0]
	if batch {
		if !sum.is(strings.Repeat(":", len(steps))) {
			return malformed("got %d results for %d operations", len(sum.list), len(steps))
		}
		sum = sum.list[len(steps)-1]
	}
	if last := &op.Items[len(op.Items)-1]; last.Action == history.Added { // An increment comes last.
		last.Value = history.Value(sum.number)
	}
	return d.placeAt(op, r.list[len(r.list)-2:])
}

// steps spells out a write as the operations of a CS.BATCH. A condition belongs
// to the item after it.
func (d *respDriver) steps(op *history.Op) (steps [][]string) {
	if op.Kind == history.DeleteTag {
		return [][]string{{"DELTAG", d.TagName(op.Tag)}}
	}
	var condition []string
	for i, key := range d.keys(op) {
		var step []string
		switch item := op.Items[i]; item.Action {
		case history.Expected:
			condition = []string{"IFVERSION", fmt.Sprint(item.Version)}
			continue
		case history.Stored, history.StoredBrief:
			withPut, expire := lifetimeOf(&item, []string{"PX", fmt.Sprint(history.BriefLife.Milliseconds())}, nil)
			step = append([]string{"SET", key, string(encode(key, item.Value))}, withPut...)
			if expiresApart(&item) {
				if expire == nil {
					expire = []string{"PERSIST"}
				}
				steps, condition = append(steps, append(step, condition...)), nil
				step = append([]string{"EXPIRE", key}, expire...)
			}
		case history.Deleted:
			step = []string{"DEL", key}
		case history.Added:
			step = []string{"INCRBY", key, "1"}
		}
		steps, condition = append(steps, append(step, condition...)), nil
	}
	return steps
}
