package admit

import (
	"time"

	"golang.org/x/time/rate"
)

// fruitlessPerSecond is how many batches that a node mostly refuses, or that only
// ask who the primary is, it takes from all its clients without delay.
const fruitlessPerSecond = 1000

// Backoff makes clients back off whether or not they mean to. A connection whose
// requests achieved nothing is not read for a while, if many others' achieved nothing
// too. What it sends meanwhile is then handled in one batch, and answered in one frame.
type Backoff struct{ pace *rate.Limiter }

// NewBackoff returns the Backoff for one node.
func NewBackoff() *Backoff {
	return &Backoff{rate.NewLimiter(fruitlessPerSecond, fruitlessPerSecond)}
}

// Fruitless counts a batch, and returns how long its connection must rest.
func (b *Backoff) Fruitless(now time.Time) time.Duration {
	turn := b.pace.ReserveN(now, 1)
	wait := turn.DelayFrom(now)
	if wait > longestBackoff {
		turn.CancelAt(now)
	}
	return min(wait, longestBackoff)
}
