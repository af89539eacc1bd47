package transfer

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// pacedChunkBytes takes either end a fraction of a millisecond.
	pacedChunkBytes = 64 << 10
	// pacedBurst lets a transfer make up for a late timer.
	pacedBurst = 2 * pacedChunkBytes
)

// Pace returns the bytes a second at which a shard is copied now, or zero for no limit.
type Pace func(shard.ID) int64

// Urgent is the pace of a snapshot for which writes wait. It has no limit, and counts
// against neither its donor's budget nor its places.
const Urgent = -1

// Throttle keeps to a pace. The receiver's bounds what it takes from all donors. The
// donor has one too, or it would fill the socket's buffers, and the network's queues, at once.
type Throttle struct {
	pace    Pace
	limiter *rate.Limiter
}

// NewThrottle returns a throttle that is safe from any goroutine. A nil pace sets no limit.
func NewThrottle(pace Pace) *Throttle {
	if pace == nil {
		pace = func(shard.ID) int64 { return 0 }
	}
	return &Throttle{pace: pace, limiter: rate.NewLimiter(1, pacedBurst)}
}

// Wait returns once the pace allows this many more bytes of a shard.
func (t *Throttle) Wait(ctx context.Context, id shard.ID, bytes int) error {
	pace := t.pace(id)
	if pace <= 0 {
		return nil
	}
	t.limiter.SetLimit(rate.Limit(pace))
	for ; bytes > 0; bytes -= pacedBurst {
		if err := t.limiter.WaitN(ctx, min(bytes, pacedBurst)); err != nil {
			return err
		}
	}
	return nil
}

func (t *Throttle) urgent(id shard.ID) bool { return t.pace(id) == Urgent }

func (t *Throttle) chunkBytes(id shard.ID) int {
	if t.pace(id) <= 0 {
		return chunkBytes
	}
	return pacedChunkBytes
}
