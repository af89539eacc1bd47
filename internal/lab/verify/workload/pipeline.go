package workload

import (
	"context"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	pipers        = 2
	maxPipedPuts  = 24
	pipelinePause = 40 * time.Millisecond
	// An observer's pause grows with its pipeline's age, so that a stalled one is not flooded.
	observerPauses = 50
)

// keepPiping sends pipelines of puts to ledgers, with some reads between them, while
// an observer tries to catch a later put ahead of an earlier one. Another connection to
// the same node then reads the last put, as one of a pool would.
func (a actor) keepPiping(ctx context.Context) {
	d := &respDriver{Recorder: a.Recorder, pick: a.anyServer}
	neighbour := &respDriver{Recorder: a.Recorder, readOnly: true}
	defer d.disconnect()
	defer neighbour.disconnect()
	for Sleep(a.running, pipelinePause) {
		if a.percent(10) {
			d.disconnect()
			a.maybeClustered(d).readOnly = a.percent(50)
		}
		order := [...]string{"ALL", "ALL", "ALL", "SHARD"}[a.IntN(4)]
		ordering, cancel := context.WithTimeout(ctx, attemptTimeout)
		_, err := d.do(ordering, "CS.ORDER", order)
		if cancel(); err != nil {
			continue
		}
		node := d.node
		if neighbour.pick = func() history.Node { return node }; neighbour.node != node {
			neighbour.disconnect()
		}
		ops, puts := a.drawPipeline()
		watching, stop := context.WithCancel(ctx)
		var observer sync.WaitGroup
		observer.Go(func() { a.observe(ctx, watching, puts, neighbour) })
		d.runPipeline(ctx, ops, order == "SHARD")
		stop()
		observer.Wait()
		pooled := puts[len(puts)-1].get(history.Plain, history.DefaultAge)
		a.attempt(ctx, pooled, attemptTimeout, func(ctx context.Context) error { return neighbour.get(ctx, pooled) })
	}
}

// ledgerKey is a key that is written once.
type ledgerKey struct {
	tag  history.Tag
	slot history.Slot
}

func (k ledgerKey) get(via history.Via, age time.Duration) *history.Op {
	return &history.Op{Kind: history.Get, Via: via, Tag: k.tag, MaxAge: age, Items: []history.Item{{Slot: k.slot}}}
}

// drawPipeline returns a pipeline, and the keys that it writes, in order.
func (a actor) drawPipeline() (ops []*history.Op, keys []ledgerKey) {
	var puts []*history.Op
	shards, shard := a.Covered(), 0
	for i := range 2 + a.IntN(maxPipedPuts-1) {
		if i == 0 || a.percent(70) {
			shard = shards[a.IntN(len(shards))]
		}
		put := a.newLedgerPut(shard, [...]history.Via{history.Plain, history.Plain, history.Extended}[a.IntN(3)])
		puts, keys = append(puts, put), append(keys, ledgerKey{put.Tag, put.Items[0].Slot})
	}
	for i, put := range puts {
		if ops = append(ops, put); a.percent(15) {
			near := min(max(i+a.IntN(4)-1, 0), len(keys)-1)
			ops = append(ops, keys[near].get(history.Plain, history.DefaultAge))
		}
	}
	return ops, keys
}

// runPipeline sends and records the ops, on a connection that is open. With byShard, each
// shard's ops count as a pipeline of their own.
func (d *respDriver) runPipeline(ctx context.Context, ops []*history.Op, byShard bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	commands, sessions := make([][]string, len(ops)), map[int]history.Session{}
	for i, op := range ops {
		part := 0
		if byShard {
			part = d.ShardOf[op.Tag]
		}
		if sessions[part] == 0 {
			sessions[part] = d.newSession()
		}
		op.Flags, op.Session, op.Node = history.Piped, sessions[part], d.node
		d.Begin(op)
		switch {
		case op.Kind == history.Get:
			commands[i], op.MaxAge = []string{"GET", d.keys(op)[0]}, d.plainAge
		case op.Via == history.Plain:
			commands[i] = d.withValue("SET", op)
		default:
			commands[i] = d.withValue("CS.SET", op)
		}
	}
	answered := 0
	err := d.pipeline(ctx, commands, func(r reply) {
		d.finish(ops[answered], d.takePiped(ops[answered], r))
		answered++
	})
	for i, op := range ops {
		if i >= answered {
			op.Flags |= history.Unanswered
			d.finish(op, err)
		}
		d.Record(op)
	}
}

func (d *respDriver) takePiped(op *history.Op, r reply) error {
	switch {
	case d.errorOf(r) != nil:
		return d.errorOf(r)
	case op.Kind == history.Get:
		d.fill(op, 0, r, 0)
		return nil
	case op.Via == history.Plain:
		return r.says("OK")
	case !r.is("::"):
		return malformed("CS.SET did not get a shard and a position")
	}
	return d.placeAt(op, r.list)
}

// observe looks for one of a pipeline's keys until watching ends. Whenever it finds one,
// it reads an earlier one: at age 0 on any node, or plainly on the pipeline's own.
func (a actor) observe(ctx, watching context.Context, keys []ledgerKey, neighbour *respDriver) {
	var d driver = &goDriver{a.Recorder, a.anyClient().Session}
	via, strict := history.GoClient, time.Duration(0)
	if a.percent(50) {
		d, via, strict = neighbour, history.Plain, history.DefaultAge
	}
	finds := func(key ledgerKey, age time.Duration) bool {
		op := key.get(via, age)
		return a.attempt(ctx, op, attemptTimeout, func(ctx context.Context) error { return d.get(ctx, op) }) && op.Items[0].Value != history.Absent
	}
	for start := a.Now(); Sleep(watching, (a.Now()-start)/observerPauses); {
		if later := 1 + a.IntN(len(keys)-1); finds(keys[later], history.DefaultAge) {
			finds(keys[a.IntN(later)], strict)
		}
	}
}
