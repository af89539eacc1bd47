package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A writer raises an item and then its pointer, in two shards, and waits for each answer. So a pipeline that reads the pointer
// and then the item must never find the item behind. The keys are no part of the history.

const (
	readersAtAServer = 2 // So that they share rounds of proofs.
	orderedReadPause = 10 * time.Millisecond
	// pointerDatabase has the pointer, and a key whose name is the pointer's number, for KEYS.
	pointerDatabase = 1
	// slowRead leaves time for both writes between the reads of a pipeline.
	slowRead = "for i = 1, 20000 do end return redis.call('get', ARGV[1])"
)

// pointerReads are the ways to read a pointer. Each returns a command, whose reply is the number or an array that begins with it.
var pointerReads = []func(pointer string) []string{
	func(pointer string) []string { return []string{"GET", pointer} },
	func(pointer string) []string { return []string{"MGET", pointer, pointer + "-absent"} },
	func(pointer string) []string { return []string{"EVAL_RO", slowRead, "1", pointer, pointer} },
	func(pointer string) []string { return []string{"EVAL_RO", slowRead, "1", pointer + "-other", pointer} },
	func(pointer string) []string {
		return []string{"CS.READ", pointer + "-other", "DO", "EVAL_RO", slowRead, "1", pointer + "-other", pointer}
	},
	func(string) []string { return []string{"KEYS", "[0-9]*"} },
}

// OrderRun is what came of some pipelines.
type OrderRun struct {
	Pipelines    int   // Of reads, that got every answer.
	Order, Token error // The first that was wrong.
}

// pointing is what the writer and the readers share.
type pointing struct {
	*Recorder
	item, pointer string

	mu  sync.Mutex
	run OrderRun
}

// UsePipelines has clients of every node and gateway send such pipelines, until stop is called.
func (r *Recorder) UsePipelines(ctx context.Context, seed uint64) (stop func() OrderRun) {
	home := shard.OfTag(shard.Database(pointerDatabase).Tag(), r.Shards)
	p := &pointing{Recorder: r, item: r.itemKey((int(home) + 1) % r.Shards), pointer: "pointer-" + r.Recorder}
	running, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	clients.Go(func() { p.keepRaising(running, r.random(seed)) })
	for i := range readersAtAServer * (len(r.nodes) + len(r.options.Gateways)) {
		random := rand.New(rand.NewPCG(seed, uint64(i)))
		clients.Go(func() { p.keepReading(running, history.Node(1+i/readersAtAServer), random) })
	}
	return func() OrderRun {
		cancel()
		clients.Wait()
		return p.run
	}
}

// itemKey is the same in each call of UsePipelines, since the pointer's database is.
func (r *Recorder) itemKey(id int) string { return "{" + r.TagName(r.ledgers[id].tag) + "}#item" }

// keepRaising only ever raises, so a write that lands late takes nothing back.
func (p *pointing) keepRaising(ctx context.Context, random *rand.Rand) {
	const point = `local last = redis.call('get', KEYS[1]) or '0'
		if tonumber(ARGV[1]) > tonumber(last) then redis.call('del', last) redis.call('mset', KEYS[1], ARGV[1], ARGV[1], '') end`
	d := &respDriver{Recorder: p.Recorder, pick: func() history.Node { return history.Node(1 + random.IntN(len(p.nodes))) }}
	defer d.disconnect()
	session := p.Client().NewSession()
	for Sleep(ctx, time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		if sum, _, err := session.Increment(attempt, p.item, 1); err == nil {
			answers(attempt, d, selectPointers, []string{"EVAL", point, "1", p.pointer, strconv.FormatInt(sum, 10)})
		}
		cancel()
	}
}

func (p *pointing) keepReading(ctx context.Context, server history.Node, random *rand.Rand) {
	d := &respDriver{Recorder: p.Recorder, pick: func() history.Node { return server }}
	defer d.disconnect()
	for Sleep(ctx, time.Duration(random.Int64N(int64(2*orderedReadPause)))) {
		attempt, cancel := context.WithTimeout(ctx, patience)
		if kind := random.IntN(len(pointerReads) + 1); kind < len(pointerReads) {
			p.readInOrder(attempt, d, pointerReads[kind](p.pointer))
		} else {
			p.takeToken(attempt, d)
		}
		cancel()
	}
}

// answers returns the replies to a pipeline, or nil if any is missing or an error.
func answers(ctx context.Context, d *respDriver, commands ...[]string) (replies []reply) {
	refused := false
	err := d.pipeline(ctx, commands, func(r reply) { replies, refused = append(replies, r), refused || r.err() != nil })
	if err != nil || refused {
		return nil
	}
	return replies
}

// count returns the number that a string holds, or the first of an array, or else zero.
func (r reply) count() int64 {
	if len(r.list) > 0 {
		return r.list[0].count()
	}
	n, _ := strconv.ParseInt(string(r.text), 10, 64)
	return n
}

var selectPointers, selectDefault = []string{"SELECT", strconv.Itoa(pointerDatabase)}, []string{"SELECT", "0"}

func (p *pointing) readInOrder(ctx context.Context, d *respDriver, read []string) {
	r := answers(ctx, d, []string{"CS.ORDER", "ALL"}, []string{"READWRITE"}, selectPointers, read, selectDefault, []string{"GET", p.item})
	if r == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.run.Pipelines++
	if pointer, item := r[3].count(), r[5].count(); item < pointer {
		p.run.Order = cmp.Or(p.run.Order, fmt.Errorf("at server %d, %q gave %d, and the GET behind it %d", d.node, read, pointer, item))
	}
}

// takeToken leaves the connection as it came, in the pipeline that writes and asks for the token. Another session then uses that.
func (p *pointing) takeToken(ctx context.Context, d *respDriver) {
	key := p.pointer + "-visits"
	r := answers(ctx, d, []string{"CS.ORDER", "SHARD"}, []string{"READONLY"}, selectPointers, []string{"INCR", key}, []string{"CS.TOKEN", key}, selectDefault)
	if r == nil {
		return
	}
	bearer := p.clients[len(p.clients)-1].NewSession().In(pointerDatabase)
	if err := bearer.Resume(string(r[4].text)); err != nil {
		p.noteToken(fmt.Errorf("a token of server %d was refused: %w", d.node, err))
		return
	}
	item, err := bearer.Get(ctx, key)
	if shown := (reply{text: item.Value}).count(); err == nil && shown < r[3].number {
		p.noteToken(fmt.Errorf("a token of server %d came behind a sum of %d, and its bearer read %d", d.node, r[3].number, shown))
	}
}

func (p *pointing) noteToken(wrong error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.run.Token = cmp.Or(p.run.Token, wrong)
}
