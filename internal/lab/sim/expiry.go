package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// roundingSlack covers clocks that count whole milliseconds.
const roundingSlack = 5 * time.Millisecond

func wallAt(at moment) shard.WallTime {
	return firstWall + shard.WallTime(time.Duration(at).Milliseconds())
}

func (c *cluster) wrongClocks() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.wallSkew == 0 })
}

// stepOneClock sets a wall clock wrong by up to a year. It keeps to one node, since W3 promises no more.
func (c *cluster) stepOneClock(n *node) func() {
	n = append(c.wrongClocks(), n)[0]
	n.wallSkew = pick[time.Duration](c.rng, -1, 1) * (time.Millisecond + c.upTo(pick(c.rng, 10*time.Second, 365*24*time.Hour)))
	return nil
}

// checkLifetimes holds a newly committed entry to the true time of day (W3). w is its write, or nil.
func (t *truth) checkLifetimes(im *image, w *write) {
	c, position := t.cluster, im.point.Position
	wrong, slack := c.wrongClocks(), roundingSlack+time.Duration(c.now)/freshness.DriftDivisor
	if len(wrong) > 1 {
		return
	}
	latest := wallAt(c.now.add(slack))
	if w == nil {
		for key, row := range im.prev.rows {
			if !im.rows[key].Exists() && row.ExpiresAt > latest {
				c.failf("W3: position %d of shard %d expires %s, %d ms early", position, t.id, key, row.ExpiresAt-wallAt(c.now))
			}
		}
		return
	}
	if im.receipt.Outcome.Unpack().Failure != shard.NoFailure {
		return
	}
	earliest, first, last := wallAt(w.since.add(-slack)), w.Ops[0], w.Ops[len(w.Ops)-1]
	ended := earliest
	if len(wrong) > 0 { // Two clocks that are near enough to agree give a life the longer count.
		ended -= shard.WallTime(walltime.Tolerance.Milliseconds())
	}
	if row := im.prev.rows[string(first.Key)]; readsRow(first) && row.Due(ended) {
		c.failf("W1: %v at position %d used %s, %d ms after its time", w, position, first.Key, wallAt(w.since)-row.ExpiresAt)
	}
	// Two clocks that have never agreed may lengthen a life, so only right ones are held to its length.
	if row := im.rows[string(last.Key)]; last.Expiry == shard.ExpiryAfter && row.Version == position {
		if from := row.ExpiresAt - shard.WallTime(last.Number); from < earliest || len(wrong) == 0 && from > latest {
			c.failf("W3: %v at position %d counts a life from %d ms after now", w, position, from-wallAt(c.now))
		}
	}
}

func readsRow(op shard.Op) bool {
	return op.Kind != shard.OpDeleteTag && (op.Kind != shard.OpPut || op.If != shard.Always || op.Expiry == shard.ExpiryKeep)
}

// watches reports whether op is a shard.Unchanged of an absent key.
func watches(op shard.Op) bool { return op.Kind == shard.OpCheck && op.Number != 0 }

// failedOnWatch reports an outcome that the model cannot judge: a primary that does
// not know a key's past fails its watch.
func (w *write) failedOnWatch(outcome shard.Outcome) bool {
	return outcome.Failure == shard.ConditionFailed && watches(w.Ops[outcome.Results[0]])
}

// checkWatches fails if a write passed on an image although a key that it watched as absent has existed since.
func (t *truth) checkWatches(im *image, w *write) {
	for _, op := range w.Ops {
		for at := im; watches(op) && at != nil && at.point.Position >= shard.Position(op.Number); at = at.prev {
			if at.rows[string(op.Key)].Exists() && !im.rows[string(op.Key)].Exists() {
				t.cluster.failf("W1: %v passed after %d, although %s existed at %d", w, im.point.Position, op.Key, at.point.Position)
			}
		}
	}
}
