package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
)

const (
	manyWriters       = 256
	writesDuration    = 2 * time.Second
	oneWriterDuration = time.Second
)

// measureWrites runs the closed loops of writers on three nodes.
func (l *lab) measureWrites(ctx context.Context) {
	if !l.wants(caseWrites) && !l.wants(caseOneWriter) {
		return
	}
	oneShard, manyShards := entrant{cascadeName, "1 shard"}, entrant{cascadeName, fmt.Sprint(bench.SliceShards, " shards")}
	shards := map[entrant]int{oneShard: 1, manyShards: bench.SliceShards}
	for _, e := range l.chosen(oneShard, manyShards, entrant{System: valkeyName}, entrant{System: natsName}, entrant{System: etcdName}) {
		l.with(ctx, e, shape{shards: shards[e]}, func(s *site, c cluster) error {
			// Valkey's new secondaries take up to a second to get their first write.
			starting, cancel := context.WithTimeout(ctx, catchUpTimeout)
			defer cancel()
			if err := catchUp(starting, s, c); err != nil {
				return err
			}
			repeat := func(name string, writers int, length time.Duration) {
				for run := 1; run <= l.Runs && l.wants(name) && ctx.Err() == nil; run++ {
					r := l.writeInLoops(ctx, s, c, run, writers, l.duration(length))
					if r.Case, r.entrant = name, e; ctx.Err() == nil {
						l.record(r)
					}
				}
			}
			repeat(caseOneWriter, 1, oneWriterDuration) // First, while the cluster is idle.
			repeat(caseWrites, manyWriters, writesDuration)
			return nil
		})
	}
}

func (l *lab) writeInLoops(ctx context.Context, s *site, c cluster, run, writers int, length time.Duration) result {
	g, w := newLedger(), period{warmUp / 2, warmUp/2 + length}
	writing, cancel := context.WithTimeout(ctx, w.to+drainTimeout)
	defer cancel()
	tallies := make([]tally, writers)
	var loops sync.WaitGroup
	for i := range tallies {
		loops.Go(func() {
			rng := l.newRand(run, i)
			for start := g.now(); start < w.to && writing.Err() == nil; start = g.now() {
				err := await(writing, func(done func(error)) {
					g.put(c, l.keys.draw(rng), func(_ bench.Digest, err error) { done(err) })
				})
				if w.holds(start) {
					tallies[i].begin()
					tallies[i].end(g.now()-start, err)
				}
				if err != nil {
					_ = bench.Sleep(writing, retryGap) // A refusal can be instant.
				}
			}
		})
	}
	servers, generator := w.watch(ctx, g, s.pids()...)
	loops.Wait()
	writes, failure := total(ctx, w, tallies)
	g.readBack(ctx, c, 0)
	r := result{Run: run, Wrong: g.verdict(), Figures: figures{
		writesPerSecond: writes.PerSecond, writeP50: float64(writes.Latency.P50), writeP99: float64(writes.Latency.P99),
		serverCores: servers, generatorCores: generator,
	}}
	if failure != nil {
		r.Failure = fmt.Sprintf("%d writes failed, such as: %v", writes.Failed, failure)
	}
	return r
}
