package tree

import (
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	closingEvery = 200 * time.Millisecond
	closingLife  = 3 * time.Second
	// noiseFactor times the square root of a gap is more than chance moves it.
	noiseFactor = 3
)

// closing tells whether a node as a whole gains on fresher ones. Shards take turns
// under one budget, so one of them may see nothing for seconds while the rest catch up.
type closing struct {
	gaps     int64 // In entries, summed over the copies that measure one.
	gained   int64 // Since the gap was widest, or since gainedAt.
	reviewAt shard.Instant
	gainedAt shard.Instant
}

// measure notes a copy's gap at the moment of an offer.
func (b *Branch) measure(offered shard.Position) {
	d, c := &b.doubt, &b.node.closing
	gap := int64(offered) - int64(b.copy.Committed().Position)
	if d.measured != 0 {
		c.gained += d.measured - gap
	}
	d.measured = max(gap, 0)
}

// tick comes after every copy has added its gap.
func (c *closing) tick(now shard.Instant) {
	if now >= c.reviewAt {
		c.reviewAt, c.gained = now.Add(closingEvery), max(c.gained, 0)
		if c.gaps > 0 && float64(c.gained) > noiseFactor*math.Sqrt(float64(c.gaps)) {
			c.gained, c.gainedAt = 0, now
		}
	}
	if c.gaps == 0 {
		c.gained = 0
	}
	c.gaps = 0
}

func (c *closing) lately(now shard.Instant) bool {
	return c.gainedAt != 0 && now.Sub(c.gainedAt) < closingLife
}
