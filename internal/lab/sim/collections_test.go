package sim

import (
	"io"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestRandomWithCollections(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return random(seed, trace, func(c *cluster) *client {
			k := c.newClient(c.nodes[0].Region)
			k.stragglers = 0.03
			k.every(300*time.Millisecond, func() {
				for range 4 { // So that each meets the others' entries before those are applied.
					k.writeCollections(shard.ID(k.rng.IntN(len(c.truths))))
				}
			})
			return k
		})
	})
}
