package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/bench"
)

const (
	maxExamples    = 3
	readBackWindow = 256
	never          = time.Duration(math.MaxInt64)
)

var errOldValue = errors.New("it holds another value")

// write is one attempt to store a value.
type write struct {
	digest      bench.Digest
	sent, acked time.Duration // acked is never while the outcome is unknown.
}

// ledger checks one run's answers, by what every system promises: a read returns a
// whole value that was written to its key, and the last acknowledged write stays.
type ledger struct {
	origin time.Time

	// Writers share no lock, since the fastest systems would mostly wait for it.
	newest atomic.Pointer[record]

	mu    sync.Mutex
	wrong bench.Wrong
}

// record is a write in the ledger's list.
type record struct {
	key     string
	digest  bench.Digest
	sent    time.Duration
	acked   atomic.Int64
	earlier *record
}

func newLedger() *ledger { return &ledger{origin: time.Now()} }

func (g *ledger) now() time.Duration { return time.Since(g.origin) }

func (g *ledger) fail(format string, args ...any) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wrong.Count++; len(g.wrong.Examples) < maxExamples {
		g.wrong.Examples = append(g.wrong.Examples, fmt.Sprintf(format, args...))
	}
}

func (g *ledger) verdict() bench.Wrong {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.wrong
}

// saw checks the answer to a read of a key that was preloaded.
func (g *ledger) saw(key string, value []byte) {
	if _, ok := bench.OpenValue([]byte(key), value); !ok {
		g.fail("key %s: %d bytes that were never written to it", key, len(value))
	}
}

// put writes a new value, and remembers the outcome.
func (g *ledger) put(c cluster, key string, done func(bench.Digest, error)) {
	value, digest := bench.NewValue([]byte(key), valueBytes)
	r := &record{key: key, digest: digest, sent: g.now(), earlier: g.newest.Load()}
	r.acked.Store(int64(never))
	for !g.newest.CompareAndSwap(r.earlier, r) {
		r.earlier = g.newest.Load()
	}
	c.put(key, value, func(err error) {
		if err == nil {
			r.acked.Store(int64(g.now()))
		}
		done(digest, err)
	})
}

// survivors returns the values that a key may hold in the end: all but those that
// were acknowledged before another acknowledged write was sent. If no write was
// acknowledged it returns none, since the key may then hold anything.
func survivors(writes []write) (digests []bench.Digest) {
	lastSent := time.Duration(-1)
	for _, w := range writes {
		if w.acked != never {
			lastSent = max(lastSent, w.sent)
		}
	}
	for _, w := range writes {
		if lastSent >= 0 && w.acked >= lastSent {
			digests = append(digests, w.digest)
		}
	}
	return digests
}

// readBack reads every key that was written, each from one of the followers.
func (g *ledger) readBack(ctx context.Context, c cluster, followers int) {
	byKey, expected := map[string][]write{}, map[string][]bench.Digest{}
	for r := g.newest.Load(); r != nil; r = r.earlier {
		byKey[r.key] = append(byKey[r.key], write{r.digest, r.sent, time.Duration(r.acked.Load())})
	}
	for key, writes := range byKey {
		if digests := survivors(writes); digests != nil {
			expected[key] = digests
		}
	}
	var group errgroup.Group
	group.SetLimit(readBackWindow)
	patient, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	turn := 0
	for key, digests := range expected {
		follower := turn % max(followers, 1)
		turn++
		group.Go(func() error {
			if err := awaitValue(patient, c, follower, key, digests...); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
				g.fail("key %s: its last acknowledged write cannot be read back: %v", key, err)
			}
			return nil
		})
	}
	_ = group.Wait()
}

// shows checks that the answer to a read is one of these values.
func shows(key string, value []byte, err error, digests ...bench.Digest) error {
	if digest, ok := bench.OpenValue([]byte(key), value); err == nil && (!ok || !slices.Contains(digests, digest)) {
		return errOldValue
	}
	return err
}

// awaitValue reads a key until it holds one of these values.
func awaitValue(ctx context.Context, c cluster, follower int, key string, digests ...bench.Digest) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := await(attempt, func(done func(error)) {
			c.probe(follower, key, func(value []byte, err error) { done(shows(key, value, err, digests...)) })
		})
		cancel()
		if err == nil || bench.Sleep(ctx, retryGap) != nil {
			return err
		}
	}
}
