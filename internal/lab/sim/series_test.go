package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Changing an expiry reads the value, and at level 4 logs it again. A condition reads it too. So a
// short series on a value of a megabyte can be a great deal of work for one step.
func TestASeriesOnALargeValueIsTakenInBoundedPieces(t *testing.T) {
	expire := shard.Op{Kind: shard.OpExpire, Key: []byte("k"), Expiry: shard.ExpiryAfter, Number: time.Hour.Milliseconds()}
	for name, c := range map[string]struct {
		level              string
		op                 shard.Op
		parts, mostPending int
	}{
		"logged":   {"level=4", expire, 40, 20},
		"extended": {"level=5", expire, 200, 200},
		"read":     {"level=5", shard.Op{Kind: shard.OpCheck, Key: []byte("k"), If: shard.IfExists}, 200, 200},
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{requests: make(map[string]*request)}
			if err := s.begin([]string{"cluster", "nodes=3", c.level}, 1, traceOutput(t)); err != nil {
				t.Fatal(err)
			}
			s.play([]string{"bulk", "k"}, nil)
			s.advance(time.Second)
			series := s.newSeries(0, c.parts, func() *write { return s.newWrite(0, c.op) })
			primary := s.named("primary")[0]
			s.newClient(primary.Region).submit(series)
			pending := 0
			s.await(10*time.Second, localDelay/2, func() bool {
				held := primary.process.core.Copies()[0]
				pending = max(pending, int(held.Last.Position-held.Committed.Position))
				return series.done
			})
			if s.err != nil || len(series.result.Parts) != c.parts || pending == 0 || pending > c.mostPending {
				t.Fatalf("%d of %d parts were answered, and %d taken at once: %v", len(series.result.Parts), c.parts, pending, s.err)
			}
			if most := primary.process.mostLookedUp; most > shard.MaxLookupBytes {
				t.Errorf("one step looked up %d bytes", most)
			}
		})
	}
}
