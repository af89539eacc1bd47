package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file lends the parts of a load that know nothing of Cascade to the
// side-by-side benchmark in peers/, so that both measure alike.

// Ranks draws the Plain workload's keys by popularity.
type Ranks struct{ table zipf }

// NewRanks returns ranks from 0 to n-1.
func NewRanks(n int) Ranks { return Ranks{newZipf(n, readSkew)} }

// Draw returns a rank. Zero is the likeliest.
func (r Ranks) Draw(rng *rand.Rand) int { return r.table.draw(rng) }

// Digest identifies one value made by NewValue.
type Digest = digest

// NewValue returns a unique value that carries a checksum over itself and key.
func NewValue(key []byte, size int) ([]byte, Digest) { return newValue(key, size) }

// OpenValue returns a value's digest, and whether NewValue made it for this key.
func OpenValue(key, value []byte) (Digest, bool) { return openValue(key, value) }

// Histogram records durations. Its zero value is empty. It is not safe for
// concurrent use.
type Histogram struct{ h histogram }

// Record adds one duration.
func (h *Histogram) Record(d time.Duration) { h.h.record(d, 1) }

// Merge adds all of other's durations.
func (h *Histogram) Merge(other *Histogram) { h.h.merge(&other.h) }

// Spread summarizes the durations.
func (h *Histogram) Spread() Spread { return h.h.spread() }

// Stream calls send at random moments, rate times a second, until ctx ends. It
// passes each call's scheduled start, counted from origin.
func Stream(ctx context.Context, origin time.Time, rng *rand.Rand, rate float64, send func(due time.Duration)) {
	s := &source{load: &Load{origin: origin}, rng: rng}
	s.load.period.Store(&Period{})
	s.stream(ctx, rate, func() { send(s.due) })
}

// Misses returns the limits of a held load in one region that these figures break.
func Misses(f Figures) []string {
	r := Report{Figures: f, LeastShare: 1}
	r.judge(nil)
	return r.Misses
}

// Sleep is clock.Sleep.
func Sleep(ctx context.Context, d time.Duration) error { return clock.Sleep(ctx, d) }
