package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/bench"
)

const (
	manyWriters       = 256
	deepWriters       = 4096
	maxWriters        = 4 * deepWriters
	writesDuration    = 2 * time.Second
	oneWriterDuration = time.Second
)

// measureWrites runs the closed loops of writers on three nodes.
func (l *lab) measureWrites(ctx context.Context) {
	if !l.wants(caseWrites) && !l.wants(caseDeepWrites) && !l.wants(caseOneWriter) {
		return
	}
	oneShard, manyShards := entrant{cascadeName, "1 shard"}, entrant{cascadeName, fmt.Sprint(bench.SliceShards, " shards")}
	shards := map[entrant]int{oneShard: 1, manyShards: bench.SliceShards}
	for _, e := range l.chosen(oneShard, manyShards, entrant{System: valkeyName}, entrant{System: natsName}, entrant{System: etcdName}) {
		l.with(ctx, e, shape{shards: shards[e], secure: l.Secure, syncSets: min(l.SyncSets, shards[e])}, func(s *site, c cluster) error {
			// Valkey's new secondaries take up to a second to get their first write.
			starting, cancel := context.WithTimeout(ctx, catchUpTimeout)
			defer cancel()
			if err := catchUp(starting, s, c); err != nil {
				return err
			}
			several, err := severalClients(ctx, s, c)
			if err != nil {
				return err
			}
			repeat := func(name string, clients []cluster, write func(*writer), writers int, length time.Duration) {
				for run := 1; run <= l.Runs && l.wants(name) && ctx.Err() == nil; run++ {
					r := l.writeInLoops(ctx, s, clients, run, write, writers, l.duration(length))
					if r.Case, r.entrant = name, e; ctx.Err() == nil {
						l.record(r)
					}
				}
			}
			repeat(caseOneWriter, several[:1], (*writer).waitForEach, 1, oneWriterDuration) // First, while the cluster is idle.
			repeat(caseWrites, several[:1], (*writer).waitForEach, cmp.Or(l.Writers, manyWriters), writesDuration)
			repeat(caseDeepWrites, several, (*writer).chain, cmp.Or(l.Writers, deepWriters), writesDuration)
			return nil
		})
	}
}

// severalClients gives Cascade as many connections as Valkey's client has. One goroutine would otherwise run every callback.
func severalClients(ctx context.Context, s *site, c cluster) ([]cluster, error) {
	clients := []cluster{c}
	for own, ok := c.(*cascadeCluster); ok && len(clients) < quickLanes; {
		client, err := cascade.Dial(ctx, own.dev.Addr(), cascade.Options{Credentials: own.dev.ClientCredentials()})
		if err != nil {
			return nil, err
		}
		s.onClose(func() { client.Close() })
		clients = append(clients, &cascadeCluster{writer: client})
	}
	return clients, nil
}

// writer keeps one write in flight until its period ends.
type writer struct {
	*ledger
	period
	ctx     context.Context
	cluster cluster
	keys    *keyspace
	rng     *rand.Rand
	tally   *tally
}

func (w *writer) goesOn(now time.Duration) bool { return now < w.to && w.ctx.Err() == nil }

func (w *writer) count(start time.Duration, err error) {
	if w.holds(start) {
		w.tally.begin()
		w.tally.end(w.now()-start, err)
	}
}

// waitForEach writes as a goroutine that blocks does.
func (w *writer) waitForEach() {
	for start := w.now(); w.goesOn(start); start = w.now() {
		err := await(w.ctx, func(done func(error)) {
			w.put(w.cluster, w.keys.draw(w.rng), func(_ bench.Digest, err error) { done(err) })
		})
		w.count(start, err)
		if err != nil {
			_ = bench.Sleep(w.ctx, retryGap) // A refusal can be instant.
		}
	}
}

// chain sends each write from the callback of the last. Thousands of goroutines would make the generator the limit.
func (w *writer) chain() {
	err := await(w.ctx, func(done func(error)) {
		var start time.Duration
		var answered func(bench.Digest, error)
		next := func() {
			if start = w.now(); w.goesOn(start) {
				w.put(w.cluster, w.keys.draw(w.rng), answered)
			} else {
				done(nil)
			}
		}
		answered = func(_ bench.Digest, err error) {
			w.count(start, err)
			if err != nil {
				time.AfterFunc(retryGap, next)
			} else {
				next()
			}
		}
		next()
	})
	if err != nil {
		w.count(w.from, err) // The last write was never answered.
	}
}

func (l *lab) writeInLoops(ctx context.Context, s *site, clients []cluster, run int, write func(*writer), writers int, length time.Duration) result {
	g, w := newLedger(), period{warmUp / 2, warmUp/2 + length}
	writing, cancel := context.WithTimeout(ctx, w.to+drainTimeout)
	defer cancel()
	tallies := make([]tally, min(writers, manyWriters))
	var loops sync.WaitGroup
	for i := range writers {
		own := &writer{ledger: g, period: w, ctx: writing, cluster: clients[i%len(clients)], keys: l.keys, rng: l.newRand(run, i), tally: &tallies[i%len(tallies)]}
		loops.Go(func() { write(own) })
	}
	servers, generator := w.watch(ctx, g, s.pids()...)
	loops.Wait()
	writes, failure := total(ctx, w, tallies)
	g.readBack(ctx, clients[0], 0)
	r := result{Run: run, Wrong: g.verdict(), Figures: figures{
		writesPerSecond: writes.PerSecond, writeP50: float64(writes.Latency.P50), writeP99: float64(writes.Latency.P99),
		serverCores: servers, generatorCores: generator,
	}}
	if failure != nil {
		r.Failure = fmt.Sprintf("%d writes failed, such as: %v", writes.Failed, failure)
	}
	return r
}
