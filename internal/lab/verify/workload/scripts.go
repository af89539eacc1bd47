package workload

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	scripters = 2

	// transactionScript does what a transactor does with MULTI, but has not declared the counter. It idles in between.
	transactionScript = `local before = redis.call('get', ARGV[1])
for _ = 1, ARGV[3] do end
return {before, redis.call('set', KEYS[1], ARGV[2]), redis.call('incr', ARGV[1])}`
	// longRounds are too many for a step of the primary, so a worker runs the script.
	longRounds = 150_000

	// readingScript is MGET with only the first key declared.
	readingScript = `local values = {redis.call('get', KEYS[1])}
for i, key in ipairs(ARGV) do values[i + 1] = redis.call('get', key) end
return values`
	// readsPerScript of a connection's MGETs, one is that script.
	readsPerScript = 3
)

// lacksFeature reports that a server has refused a command for its release, or for the cluster's feature level.
func lacksFeature(r reply) bool {
	return r.kind == '-' && (bytes.Contains(r.text, []byte("unknown command")) || bytes.Contains(r.text, []byte("needs feature level")))
}

// keepScripting competes with the transactors for their counters.
func (a actor) keepScripting(ctx context.Context) {
	d := &respDriver{Recorder: a.Recorder, pick: a.anyServer}
	defer d.disconnect()
	shards := a.Covered()
	for Sleep(a.running, time.Duration(a.ExpFloat64()*float64(2*transactionPause))) {
		op, rounds := a.newLedgerPut(shards[int(a.Now()/phase)%len(shards)], history.Plain), 0
		op.Kind, op.Items = history.Batch, append(op.Items, history.Item{Slot: history.CounterSlot, Action: history.Added})
		if a.percent(10) {
			rounds = longRounds
		}
		a.attempt(ctx, op, attemptTimeout, func(ctx context.Context) error { return d.runScript(ctx, op, rounds) })
		if op.Result == history.Refused || a.percent(3) {
			d.disconnect()
		}
	}
}

func (d *respDriver) runScript(ctx context.Context, op *history.Op, rounds int) error {
	counter, put := d.Key(op.Tag, history.CounterSlot), d.withValue("SET", op)
	r, err := d.do(ctx, "EVAL", transactionScript, "1", put[1], counter, put[2], strconv.Itoa(rounds))
	op.Node = d.node
	switch {
	case lacksFeature(r):
		return d.transact(ctx, op, false)
	case err != nil:
		return err
	case !r.is("$+:"):
		return malformed("a script did not get a reply shaped %q", "$+:")
	}
	op.Items[len(op.Items)-1].Value = history.Value(r.list[2].number)
	d.expectCounter(op, r.list[0])
	return nil
}

// readMany is MGET, or now and then a script that does the same.
func (d *respDriver) readMany(ctx context.Context, op *history.Op, shape string) (reply, error) {
	keys := d.keys(op)
	d.multiGets++
	if d.multiGets%readsPerScript == 0 {
		r, err := d.call(ctx, op, shape, slices.Concat([]string{"EVAL_RO", readingScript, "1"}, keys)...)
		if !lacksFeature(r) {
			return r, err
		}
	}
	return d.call(ctx, op, shape, append([]string{"MGET"}, keys...)...)
}
