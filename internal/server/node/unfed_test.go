package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestAReadOfAWriteGetsItsWholeWaitAfterASlowFailover(t *testing.T) {
	n, now := new(node), clock.Now()
	n.reads.init(n, 1)
	n.reads.Readable(0, 41, provenAt(now.Add(-unfedAfter-time.Millisecond)))
	whole := now.Add(time.Hour)
	deadline := whole
	refusal, until := n.reads.meets(0, freshness.Bound{After: 42, MaxAge: shard.MaxAge, Arrival: now}, &deadline)
	if refusal != nil || until == nil || deadline != whole {
		t.Fatalf("got %v, and a wait of %v", refusal, deadline.Sub(now))
	}
}
