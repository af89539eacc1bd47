package resp

import (
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

// cachedRows is what the node's row cache had of the next keys that a connection holds. No budget
// counts it, so the connection drops it before it waits for its client or another node.
type cachedRows struct {
	state.Hits
	first, used, end int // Places in the workspace's gets.
	arrival          shard.Instant
	maxAge           time.Duration
}

var spareCachedRows = sync.Pool{New: func() any { return new(cachedRows) }}

// cachedRow returns the row of the held key at a place, or nil unless the read rule lets the cache answer.
func (c *conn) cachedRow(at int) *state.Hit {
	b, id := c.server.backend, c.gets[at].Shard
	after, maxAge := b.raised(id, 0, c.view.plainAge(), &c.view)
	r := c.cached
	if r == nil || at != r.used || at == r.end || r.arrival != c.view.arrival || r.maxAge != maxAge {
		c.dropCached()
		r = spareCachedRows.Get().(*cachedRows)
		c.cached, r.first, r.end, r.arrival, r.maxAge = r, at, min(at+state.MaxHits, len(c.gets)), c.view.arrival, maxAge
		b.local.ReadCached(c.gets[at:r.end], maxAge, r.arrival, &r.Hits, c.held.free)
	}
	r.used = at + 1
	hit := &r.Of[at-r.first]
	if hit.Found = hit.Found && hit.Position >= after && len(hit.Value) <= c.held.free; !hit.Found { // A key before it may have been read later.
		return nil
	}
	b.session.Observe(id, hit.Position)
	return hit
}

func (c *conn) dropCached() {
	if r := c.cached; r != nil {
		c.server.backend.local.ServedCached(c.gets[r.first:r.used], r.arrival, &r.Hits)
		clear(r.Of[:r.end-r.first])
		spareCachedRows.Put(r)
		c.cached = nil
	}
}
