package gateway

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestStuckRequestsLeavePlacesForOthers(t *testing.T) {
	for _, stuck := range []wire.Verb{wire.Get, wire.Change, wire.Follow, wire.Listen} {
		for _, dead := range []shard.ID{1, 64, 2048} {
			var p places
			var held []ticket
			for i := range 4 * wire.MaxClientFeeds {
				if next := (ticket{wire.CallID(i + 1), stuck, shard.ID(i % int(dead))}); p.take(next) == nil {
					held = append(held, next)
				}
			}
			if n := len(held); stuck.IsFeed() && n != wire.MaxClientFeeds || !stuck.IsFeed() && (n < maxClientCalls/2 || n > maxClientCalls) {
				t.Errorf("verb %d of %d shards took %d places", stuck, dead, n)
			}
			for _, other := range []ticket{{verb: wire.Get, shard: dead}, {verb: wire.Change, shard: dead}, {verb: wire.Get}, {verb: wire.Change}} {
				if other.shard != dead && other.verb == stuck {
					continue
				}
				if full := p.take(other); full != nil {
					t.Fatalf("beside verb %d of %d shards, %+v got %v", stuck, dead, other, full)
				}
				p.free(other)
			}
			for _, each := range held {
				p.free(each)
			}
			if p.feeds != 0 || p.calls != 0 || p.routed != nil {
				t.Errorf("%d feeds, %d calls and %d ids are left", p.feeds, p.calls, len(p.routed))
			}
		}
	}
}
