package node

import (
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Most reads are of one small string that is in the row cache. They are served a batch at a time, with no
// request or response of their own. This path only succeeds: any read that it leaves starts again as all others do.

// ReadCached implements resp.Local.
func (r *reads) ReadCached(keys []shard.Key, maxAge time.Duration, arrival shard.Instant, hits *state.Hits, maxBytes int) {
	r.readCached(keys, wire.Untold, maxAge, arrival, hits, maxBytes)
}

// readCached finds the rows that tryInto would, but the caller must compare their positions with the reads' least ones.
func (r *reads) readCached(keys []shard.Key, sent wire.Sent, maxAge time.Duration, arrival shard.Instant, hits *state.Hits, maxBytes int) {
	r.lazyFeed.pull(arrival)
	bound, anyFresh := freshness.Bound{MaxAge: maxAge, Arrival: arrival, Sent: r.countOf(sent, arrival)}, false
	for i := range keys {
		hits.Of[i].Found = r.copyViews[keys[i].Shard].judge(bound, arrival) == freshness.Fresh
		anyFresh = anyFresh || hits.Of[i].Found
	}
	if !anyFresh {
		return
	}
	r.node.state.GetCached(keys, hits, maxBytes)
	var then readTime
	for i := range keys {
		hit, view := &hits.Of[i], &r.copyViews[keys[i].Shard]
		hit.Found = hit.Found && hit.Type == shard.TypeString && view.date().Anchor != 0 && uint64(hit.Position.Generation()) == view.openIn.Load()
		if hit.Found && hit.ExpiresAt != 0 {
			if then.Earliest == 0 {
				then = r.node.engine.timeOfRead(sent, arrival)
			}
			hit.Found = !hit.Due(then.Latest)
		}
	}
}

// ServedCached implements resp.Local.
func (r *reads) ServedCached(keys []shard.Key, arrival shard.Instant, hits *state.Hits) {
	var served uint64
	for i := range keys {
		if hits.Of[i].Found {
			served++
		}
	}
	r.served.Add(served)
	if i := r.meter.Draw(); i < len(keys) && hits.Of[i].Found {
		r.meter.ReadDrawn(keys[i], arrival)
	}
}

// decodeGet moves a frame's first request to the workspace's gets, if it may be read with those.
func (c *client) decodeGet(frame []byte) (rest []byte, taken bool) {
	get, sent := wire.PlainGet{}, c.sent
	rest, plain := get.Decode(frame, &sent)
	if !plain || int(get.Key.Shard) >= len(c.node.reads.copyViews) || get.MaxAge <= 0 || get.MaxAge > shard.MaxAge ||
		len(get.Key.Key) > shard.MaxKeyBytes || sent != c.getsSent && len(c.gets) > 0 || c.access.Denial(&anyGet) != nil {
		return frame, false
	}
	c.sent, c.getsSent = sent, sent
	c.gets, c.getKeys = append(c.gets, get), append(c.getKeys, get.Key)
	return rest, true
}

var (
	anyGet    = wire.Request{Verb: wire.Get}
	spareHits = sync.Pool{New: func() any { return new(state.Hits) }}
)

// serveGets answers those of the workspace's gets that the cache can, and adds the others to the batch.
// A key that is in its shard's cache needs no check.
func (c *client) serveGets(arrival shard.Instant) {
	if len(c.gets) == 0 {
		return
	}
	reads, hits := &c.node.reads, spareHits.Get().(*state.Hits)
	defer spareHits.Put(hits)
	for first := 0; first < len(c.gets); first += state.MaxHits {
		end := min(first+state.MaxHits, len(c.gets))
		gets, keys, maxAge := c.gets[first:end], c.getKeys[first:end], shard.MaxAge
		for i := range gets {
			maxAge = min(maxAge, gets[i].MaxAge)
		}
		reads.readCached(keys, c.getsSent, maxAge, arrival, hits, c.answerRoom())
		for i := range gets {
			get, hit := &gets[i], &hits.Of[i]
			if hit.Found = hit.Found && hit.Position >= get.After; hit.Found {
				c.fruitless--
				c.out = wire.AppendPlainAnswer(c.out, get.Call, wire.Get, hit.Position, hit.Row)
			} else {
				c.addToBatch(get)
			}
		}
		reads.ServedCached(keys, arrival, hits)
	}
}

// answerRoom returns how many bytes of answers may gather before the connection must send them, or wait for a turn.
func (c *client) answerRoom() int {
	if c.turn.Held() {
		return wire.FullFrameBytes - len(c.out)
	}
	return state.SparingBytes/2 - len(c.out)
}

func (c *client) addToBatch(get *wire.PlainGet) {
	batch := slices.Grow(c.batch, 1)[:len(c.batch)+1]
	req := &batch[len(c.batch)]
	if get.Fill(req, c.getsSent); !c.refuses(req) {
		c.batch = batch
	}
}
