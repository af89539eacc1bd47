package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
)

const (
	sliceDuration = 5 * time.Second
	drainTimeout  = 3 * time.Second
	streamRate    = 80_000 // The most reads a second that one goroutine sends.
	spareThreads  = 3

	// markerRate of the writes, each second, go to keys of their own and are timed
	// to a follower. A key is used again only long after its last sample has ended.
	markerRate = 400
	markerKeys = 16 * markerRate
	// A follower that lacks a marker is asked again after pollGap, or after a
	// pollShare-th of the time so far if that is longer.
	pollGap   = 250 * time.Microsecond
	pollShare = 8
)

// measureReplicated runs the cases that need every copy, on one cluster a system.
func (l *lab) measureReplicated(ctx context.Context) {
	if !l.wants(caseSlice) && !l.wants(casePeak) {
		return
	}
	for _, e := range l.chosen(entrant{System: cascadeName}, entrant{System: valkeyName}, entrant{System: natsName}) {
		want := shape{followers: l.Followers, coalesce: l.Coalesce, secure: l.Secure && e.System != natsName}
		if e.System == cascadeName {
			want.shards = bench.SliceShards
		}
		l.with(ctx, e, want, func(s *site, c cluster) error {
			if e.System == natsName && l.NATSKeys < l.Keys {
				s.keys = newKeyspace(l.NATSKeys)
			}
			if err := l.preload(ctx, e, s, c); err != nil {
				return err
			}
			if err := s.dialCrowd(ctx, c.(crowded), l.Clients); err != nil {
				return err
			}
			try := func(name string, run int, scale float64, length time.Duration) (bool, error) {
				r, err := l.offer(ctx, s, c, run, scale, length)
				if r.Case, r.entrant = name, e; ctx.Err() == nil {
					l.record(r)
				}
				return len(r.Misses) == 0 && r.Wrong.Count == 0, err
			}
			for run := 1; run <= l.Runs && l.wants(caseSlice); run++ {
				if _, err := try(caseSlice, run, l.Scale, l.duration(sliceDuration)); err != nil {
					return err
				}
			}
			if l.wants(casePeak) {
				return l.measurePeak(e, s, c, try)
			}
			return nil
		})
	}
}

// openLoad is one run of the Plain workload at a fixed rate.
type openLoad struct {
	*ledger
	period
	cluster cluster
	crowd   []cluster
	keys    *keyspace

	reads  []tally // By follower, to spread the locking.
	writes [1]tally
	lag    [1]tally
}

// offer runs a multiple of the slice's load. An error means that the cluster is
// of no further use.
func (l *lab) offer(ctx context.Context, s *site, c cluster, run int, scale float64, length time.Duration) (result, error) {
	readRate := scale * bench.SliceReads * float64(s.followers) / (bench.SliceNodes - syncCopies)
	streams := math.Ceil(readRate / streamRate)
	// Idle threads spin at every wake-up, and would be counted as the generator's cost.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(len(l.GeneratorCPUs), spareThreads+2*int(streams))))
	o := &openLoad{ledger: newLedger(), period: period{warmUp, warmUp + length}, cluster: c, crowd: s.crowd, keys: s.keys, reads: make([]tally, s.followers)}

	sending, stop := context.WithCancel(ctx)
	defer stop()
	var senders sync.WaitGroup
	start := func(stream int, rate float64, send func(*rand.Rand, time.Duration)) {
		rng := l.newRand(run, stream)
		own, finish := context.WithCancel(sending) // A stream that runs late still sends all that is due.
		senders.Go(func() {
			bench.Stream(own, o.origin, rng, rate, func(due time.Duration) {
				if due < o.to {
					send(rng, due)
				} else {
					finish()
				}
			})
		})
	}
	writeRate := scale * bench.SliceWrites
	markers := min(markerRate, writeRate/2)
	start(0, markers, o.markerWriter())
	start(1, writeRate-markers, func(rng *rand.Rand, due time.Duration) { o.write(rng, o.keys.draw(rng), due, nil) })
	for i := range int(streams) {
		start(2+i, readRate/streams, o.read)
	}
	_ = bench.Sleep(ctx, o.from-o.now()) // The caller checks ctx.
	each := meterEach(s.pids())
	servers, generator := o.watch(ctx, o.ledger, s.pids()...)
	cores := each()
	memory := residentMB(s.pids())
	defer time.AfterFunc(servedWithin, stop).Stop()
	senders.Wait()

	r := o.judge(ctx, readRate)
	r.Run, r.Scale = run, scale
	r.Figures[serverCores], r.Figures[generatorCores], r.Figures[nodeMB] = servers, generator, memory
	if len(cores) >= syncCopies {
		r.Figures[medianMillicores] = 1000 * cores[len(cores)/2]
		for _, busiest := range cores[len(cores)-syncCopies:] {
			r.Figures[busiestCores] += busiest
		}
	}
	patient, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	err := catchUp(patient, s, c)
	if err == nil {
		o.readBack(ctx, c, s.followers)
	}
	r.Wrong = o.verdict()
	r.Figures[heldRuns] = 0
	if len(r.Misses) == 0 && r.Wrong.Count == 0 {
		r.Figures[heldRuns] = 1
	}
	return r, err
}

func (o *openLoad) read(rng *rand.Rand, due time.Duration) {
	follower, key := rng.IntN(len(o.reads)), o.keys.draw(rng)
	counted := o.holds(due)
	if counted {
		o.reads[follower].begin()
	}
	o.reader(rng).get(follower, key, func(value []byte, err error) {
		if counted {
			o.reads[follower].end(o.now()-due, err)
		}
		if err == nil {
			o.saw(key, value)
		}
	})
}

// write calls acked, if it is not nil, when a counted write succeeds.
func (o *openLoad) write(rng *rand.Rand, key string, due time.Duration, acked func(bench.Digest)) {
	counted := o.holds(due)
	if counted {
		o.writes[0].begin()
	}
	o.put(o.writer(rng), key, func(digest bench.Digest, err error) {
		if !counted {
			return
		}
		taken := o.now() - due
		if err == nil && acked != nil {
			acked(digest)
		}
		o.writes[0].end(taken, err)
	})
}

func (o *openLoad) markerWriter() func(*rand.Rand, time.Duration) {
	sent := 0
	return func(rng *rand.Rand, due time.Duration) {
		key, follower := fmt.Sprint("m", sent%markerKeys), rng.IntN(len(o.reads))
		sent++
		o.write(rng, key, due, func(digest bench.Digest) {
			o.lag[0].begin()
			o.poll(follower, key, digest, o.now())
		})
	}
}

// poll times a marker from its acknowledgement to the answer that shows it.
func (o *openLoad) poll(follower int, key string, digest bench.Digest, acked time.Duration) {
	o.cluster.probe(follower, key, func(value []byte, err error) {
		taken := o.now() - acked
		if err == nil && len(value) > 0 {
			o.saw(key, value)
		}
		if err = shows(key, value, err, digest); err == nil || taken > drainTimeout {
			o.lag[0].end(taken, err)
			return
		}
		time.AfterFunc(max(pollGap, taken/pollShare), func() { o.poll(follower, key, digest, acked) })
	})
}

// judge waits for the last answers, and applies the limits of `cascade bench`.
func (o *openLoad) judge(ctx context.Context, readRate float64) result {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	reads, readFailure := total(ctx, o.period, o.reads)
	writes, writeFailure := total(ctx, o.period, o.writes[:])
	lag, _ := total(ctx, o.period, o.lag[:])
	r := result{
		Figures: figures{
			lagP50: float64(lag.Latency.P50), lagP99: float64(lag.Latency.P99),
			readP99: float64(reads.Latency.P99), writeP99: float64(writes.Latency.P99),
			readsPerSecond: reads.PerSecond, writesPerSecond: writes.PerSecond,
		},
		Misses: bench.Misses(bench.Figures{Reads: reads, WriteExcess: writes.Latency, Lag: bench.Lag{Excess: lag.Latency}}),
	}
	// Random arrivals vary by the square root of their number.
	if due := readRate * o.seconds(); float64(reads.Answered+reads.Failed) < due-5*math.Sqrt(due) {
		r.Misses = append(r.Misses, "the generator fell behind")
	}
	if failure := cmp.Or(writeFailure, readFailure); failure != nil {
		r.Failure = fmt.Sprintf("%d reads and %d writes failed, such as: %v", reads.Failed, writes.Failed, failure)
	}
	return r
}
