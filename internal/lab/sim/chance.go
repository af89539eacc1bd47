package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"
)

// Seed decides everything that is left to chance in a run.
type Seed uint64

// stream is a source of chance. Each lane, node, disk and client has its own, and the cluster's draws the faults.
// So one more message on one lane leaves the rest of a seed's run as it was, until that message has an effect.
type stream struct{ rng *rand.Rand }

// stream returns the seed's stream of that name.
func (s Seed) stream(name ...any) stream {
	return stream{rand.New(rand.NewPCG(uint64(s), xxh3.HashString(fmt.Sprintln(name...))))}
}

func (s stream) chance(p float64) bool { return p > 0 && s.rng.Float64() < p }

// upTo returns a time from zero to d, all equally likely.
func (s stream) upTo(d time.Duration) time.Duration {
	return time.Duration(s.rng.Int64N(int64(d) + 1))
}

func pick[T any](rng *rand.Rand, options ...T) T { return options[rng.IntN(len(options))] }
