package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/lab/bench"
)

// This file measures the processor time of each way of reading. Valkey and the builds of Cascade take turns on one core.

const (
	costsDuration = time.Second
	costsWarmUp   = 500 * time.Millisecond
	fanKeys       = 20 // In a multi-get, and in a page.
	dialsAtOnce   = 64
	// settlingReads are made on each connection first, so that it is no longer new.
	settlingReads = 5
)

// verb is what one request asks for.
type verb string

const (
	getOne   verb = "get"
	getLarge verb = "large"
	getMany  verb = "mget"
	getPage  verb = "page"

	// Only Redis clients make these.
	getHash   verb = "hash"
	getNewest verb = "newest"
	getOrSet  verb = "mixed"
)

// readsPerWrite is the proportion of getOrSet.
const readsPerWrite = 7

// isSingle reports that the answer is about one row, where the other verbs' have many or a large one.
func (v verb) isSingle() bool { return v == getOne || v == getHash || v == getOrSet }

// suits reports whether a client can make such a request. A cluster client would split an MGET.
func (v verb) suits(w way) bool {
	if w == byGo || w == byGatewayGo {
		return v != getHash && v != getNewest && v != getOrSet
	}
	return w != byClusterPort || v != getMany
}

// way is the interface and port that a client uses.
type way string

const (
	byGo           way = "go"
	byQuickRedis   way = "quick"
	byRedis        way = "linearizable"
	byClusterPort  way = "cluster"
	byGatewayGo    way = "gateway-go"
	byGatewayRedis way = "gateway-redis"
)

// traffic is how requests arrive.
type traffic struct {
	name        string
	connections int
	depth       int     // Of a closed loop: how many single reads each connection sends at a time.
	rate        float64 // Of an open loop: single reads a second, over all connections.
}

var traffics = []traffic{{"pipelined", 8, 32, 0}, {"many", 64, 32, 0}, {"crowd", 240, 32, 0}, {"thin", 1000, 0, 5000}, {"lone", 1, 1, 0}}

// reading is one row of the table.
type reading struct {
	traffic
	way  way
	verb verb
}

func (r reading) String() string { return fmt.Sprint(r.name, "/", r.way, "/", r.verb) }

// readings returns those whose names match.
func readings(wanted *regexp.Regexp) (all []reading) {
	for _, t := range traffics {
		for _, w := range []way{byGo, byQuickRedis, byRedis, byClusterPort, byGatewayGo, byGatewayRedis} {
			for _, v := range []verb{getOne, getLarge, getMany, getPage, getHash, getNewest, getOrSet} {
				r := reading{t, w, v}
				if !v.isSingle() {
					r.depth, r.rate = (t.depth+7)/8, t.rate/5
				}
				if wanted.MatchString(r.String()) && v.suits(w) {
					all = append(all, r)
				}
			}
		}
	}
	return all
}

// asker is one client. It calls done once it has checked the answer. One goroutine at a time uses it.
type asker interface {
	ask(v verb, rng *rand.Rand, done func(error))
	flush() error
	Close() error
}

// costed is a running system, as this case sees it.
type costed interface {
	dial(ctx context.Context, w way, g *ledger) (asker, error)
	// dialWriter returns a Redis connection for writes. In Cascade it is not to a process that the readers talk to.
	dialWriter() (*respConn, error)
	// checkRole returns an error if the server that the clients talk to has got other work than it began with.
	checkRole(ctx context.Context) error
	// pids returns the process that the clients talk to, and all others.
	pids(w way) (server int, others []int)
}

func (l *lab) measureCosts(ctx context.Context) {
	if !l.wants(caseCosts) {
		return
	}
	if err := l.compareCosts(ctx); err != nil && ctx.Err() == nil {
		l.say("%s FAILED: %v", caseCosts, err)
		l.report.Errors = append(l.report.Errors, fmt.Sprintf("%s: %v", caseCosts, err))
	}
}

func (l *lab) compareCosts(ctx context.Context) error {
	rig, err := l.startCostRig(ctx)
	defer rig.close()
	if err != nil {
		return err
	}
	var table []string
	for _, r := range readings(l.readings) {
		runs := map[entrant][]figures{}
		for run := 1; run <= l.Runs; run++ {
			for _, e := range rig.entrants {
				result, err := l.cost(ctx, rig.systems[e], r, run)
				if err != nil {
					return fmt.Errorf("%v of %v: %w", r, e, err)
				}
				result.entrant, runs[e] = e, append(runs[e], result.Figures)
				if valkey := runs[entrant{System: valkeyName}]; len(valkey) == run {
					result.Figures[timesValkey] = result.Figures[serverMicros] / valkey[run-1][serverMicros]
				}
				l.record(result)
			}
		}
		for _, e := range rig.entrants {
			table = append(table, costLine(r, e, runs[e]))
		}
	}
	l.say("\nMedians:\n%s", strings.Join(table, "\n"))
	return nil
}

func costLine(r reading, e entrant, runs []figures) string {
	line := fmt.Sprintf("%-30v %-18v", r, e)
	for _, name := range []figure{timesValkey, serverMicros, othersMicros, clientMicros, readsPerSecond, readP50, readP99} {
		var values []float64
		for _, run := range runs {
			values = append(values, run[name])
		}
		line += fmt.Sprintf(" %s=%-5s", name, number(headline{figure: name}.combine(values)))
	}
	return line
}

// cost makes one run. Every figure includes what the processes take when idle.
func (l *lab) cost(ctx context.Context, system costed, r reading, run int) (result, error) {
	g, clients := newLedger(), make([]asker, r.connections)
	defer func() {
		for _, c := range slices.DeleteFunc(clients, func(c asker) bool { return c == nil }) {
			c.Close()
		}
	}()
	if err := l.dialAskers(ctx, clients, r.verb, func() (asker, error) { return system.dial(ctx, r.way, g) }); err != nil {
		return result{}, err
	}
	w := period{from: g.now() + costsWarmUp}
	w.to = w.from + l.duration(costsDuration)
	tallies := make([]tally, len(clients)) // One lock for all would hold a generator of many cores to a million reads a second.
	askInto := func(t *tally) asking {
		return func(c asker, rng *rand.Rand, due time.Duration, then func()) {
			counted := w.holds(due)
			if counted {
				t.begin()
			}
			c.ask(r.verb, rng, func(err error) {
				if counted {
					t.end(g.now()-due, err)
				}
				then()
			})
		}
	}
	var load sync.WaitGroup
	var unwritten error
	if l.Beside > 0 {
		load.Go(func() { unwritten = l.writeBeside(system, r.verb, l.newRand(run, -1), g, w.to) })
	}
	if r.rate > 0 {
		load.Go(func() { askAtRandom(clients, r.rate, l.newRand(run, 0), g, w.to, askInto(&tallies[0])) })
	}
	for i := 0; r.depth > 0 && i < len(clients); i++ {
		load.Go(func() { askInBatches(clients[i], r.depth, l.newRand(run, i), g, w.to, askInto(&tallies[i])) })
	}
	_ = bench.Sleep(ctx, w.from-g.now()) // The load ends by itself.
	server, others := system.pids(r.way)
	meters := map[figure]func() float64{serverMicros: meterCores(server), othersMicros: meterCores(others...), clientMicros: meterCores(os.Getpid())}
	_ = bench.Sleep(ctx, w.to-g.now())
	found := figures{}
	for name, cores := range meters {
		found[name] = cores() * 1e6
	}
	load.Wait()
	draining, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	sum, failure := total(draining, w, tallies)
	for name := range meters {
		found[name] /= max(sum.PerSecond, 1)
	}
	found[readsPerSecond], found[readP50], found[readP99] = sum.PerSecond, float64(sum.Latency.P50), float64(sum.Latency.P99)
	outcome := result{Case: caseCosts + " " + r.String(), Run: run, Figures: found, Wrong: g.verdict()}
	if err := system.checkRole(ctx); err != nil {
		outcome.Failure = err.Error()
	}
	if sum.Failed > 0 {
		outcome.Failure = fmt.Sprintf("%d reads failed: %v", sum.Failed, failure)
	}
	return outcome, errors.Join(unwritten, ctx.Err())
}

func (l *lab) dialAskers(ctx context.Context, clients []asker, v verb, dial func() (asker, error)) error {
	for round := range settlingReads {
		var all errgroup.Group
		all.SetLimit(dialsAtOnce)
		for i := range clients {
			all.Go(func() error {
				if round == 0 {
					c, err := dial()
					if err != nil {
						return err
					}
					clients[i] = c
				}
				var unsent error
				err := await(ctx, func(done func(error)) { clients[i].ask(v, l.newRand(-round, i), done); unsent = clients[i].flush() })
				return errors.Join(err, unsent)
			})
		}
		if err := all.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// writeBeside changes the keys that a verb reads, as unevenly as they are read, at the rate of --beside.
func (l *lab) writeBeside(system costed, v verb, rng *rand.Rand, g *ledger, end time.Duration) error {
	const period = 5 * time.Millisecond
	conn, err := system.dialWriter()
	if err != nil {
		return err
	}
	defer conn.Close()
	data, began := newCostData(l.keys), g.now()
	for written := 0; g.now() < end; time.Sleep(period) {
		due := int((g.now()-began).Seconds()*float64(l.Beside)) - written
		for range due {
			conn.queue(data.change(v, rng)...)
		}
		if err := conn.await(due); err != nil {
			return err
		}
		written += due
	}
	return nil
}

// asking starts a request that was due at some time, and calls then after its answer.
type asking func(c asker, rng *rand.Rand, due time.Duration, then func())

// askAtRandom makes Poisson arrivals. Go's timers would bunch them into whole milliseconds, and so save the server wake-ups.
func askAtRandom(clients []asker, rate float64, rng *rand.Rand, g *ledger, end time.Duration, ask asking) {
	for due := g.now(); due < end; due += time.Duration(rng.ExpFloat64() / rate * float64(time.Second)) {
		for runtime.Gosched(); g.now() < due; {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(due-g.now()))), nil) // The loop goes on after a signal.
		}
		c := clients[rng.IntN(len(clients))]
		ask(c, rng, due, func() {})
		_ = c.flush() // The request then fails.
	}
}

func askInBatches(c asker, depth int, rng *rand.Rand, g *ledger, end time.Duration, ask asking) {
	var open atomic.Int32
	answered, late := make(chan struct{}, 1), time.After(end-g.now()+drainTimeout)
	then := func() {
		if open.Add(-1) == 0 {
			answered <- struct{}{}
		}
	}
	for now := g.now(); now < end; now = g.now() {
		open.Store(int32(depth))
		for range depth {
			ask(c, rng, now, then)
		}
		_ = c.flush() // The requests then fail.
		select {
		case <-answered:
		case <-late:
			return
		}
	}
}
