package main

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/bench"
)

const (
	valueBytes     = 200
	fillWindow     = 4096    // Writes in flight.
	fillRound      = 100_000 // Keys that the fill may run ahead of the slowest follower.
	fillTimeout    = 10 * time.Minute
	catchUpTimeout = 30 * time.Second

	restSample  = 500 * time.Millisecond
	restTimeout = 10 * time.Second
	restCores   = 0.02 // For each process.
)

// keyspace is the Plain workload's keys.
type keyspace struct {
	size  int
	ranks bench.Ranks
}

func newKeyspace(size int) *keyspace { return &keyspace{size, bench.NewRanks(size)} }

func keyName(rank int) string { return "k" + strconv.Itoa(rank) }

func (k *keyspace) draw(rng *rand.Rand) string { return keyName(k.ranks.Draw(rng)) }

// rows yields new values for the keys of one round of the fill.
func (k *keyspace) rows(from int) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for rank := from; rank < min(from+fillRound, k.size); rank++ {
			key := keyName(rank)
			if value, _ := bench.NewValue([]byte(key), valueBytes); !yield(key, value) {
				return
			}
		}
	}
}

// newRand returns the same numbers for every system, given one run and stream.
func (l *lab) newRand(run, stream int) *rand.Rand {
	return rand.New(rand.NewPCG(l.Seed, uint64(run)<<32|uint64(stream)))
}

// await turns a call with a callback into one that returns.
func await(ctx context.Context, start func(done func(error))) error {
	ended := make(chan error, 1)
	start(func(err error) { ended <- err })
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func putAll(ctx context.Context, c cluster, rows iter.Seq2[string, []byte]) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fillWindow)
	for key, value := range rows {
		group.Go(func() error { return await(ctx, func(done func(error)) { c.put(key, value, done) }) })
		if ctx.Err() != nil {
			break
		}
	}
	return group.Wait()
}

// preload stores every key, and returns when all followers have them and are at rest.
func (l *lab) preload(ctx context.Context, e entrant, s *site, c cluster) error {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, fillTimeout)
	defer cancel()
	for from := 0; from < s.keys.size; from += fillRound {
		if err := c.fill(ctx, s.keys.rows(from)); err != nil {
			return fmt.Errorf("storing the keys: %w", err)
		}
		if err := catchUp(ctx, s, c); err != nil {
			return err
		}
	}
	stored := time.Since(start)
	rest(ctx, s)
	l.say("%v stored %d keys in %.1f s, and was ready after %.1f s", e, s.keys.size, stored.Seconds(), time.Since(start).Seconds())
	return nil
}

// catchUp makes a write in nearly every shard, and waits until each follower shows them.
func catchUp(ctx context.Context, s *site, c cluster) error {
	const writesPerShard = 6
	group, ctx := errgroup.WithContext(ctx)
	for i := range max(s.shards*writesPerShard, 1) {
		group.Go(func() error {
			key := fmt.Sprint("fence", i)
			value, digest := bench.NewValue([]byte(key), valueBytes)
			err := untilAdmitted(ctx, func() error {
				return await(ctx, func(done func(error)) { c.put(key, value, done) })
			})
			for follower := 0; follower < s.followers && err == nil; follower++ {
				err = awaitValue(ctx, c, follower, key, digest)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("the followers did not catch up: %w", err)
	}
	return nil
}

// rest waits for background work to end, so that a run does not pay for the fill.
func rest(ctx context.Context, s *site) {
	ctx, cancel := context.WithTimeout(ctx, restTimeout)
	defer cancel()
	for {
		cores := meterCores(s.pids()...)
		if bench.Sleep(ctx, restSample) != nil || cores() < restCores*float64(len(s.processes)) {
			return
		}
	}
}
