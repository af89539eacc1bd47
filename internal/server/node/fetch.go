package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A connection's reads are served one after the other. When the data is larger than
// the page cache, each miss would then delay all that follow it. So misses leave the
// line, and wait for the device side by side.

const (
	maxFetchers = 8
	// With this many reads waiting, misses stay in line, which slows their connection.
	maxFetchQueue = 256
)

// fetcher is the memory for one read whose only purpose is to fill the caches.
type fetcher struct {
	arena state.Arena
	rows  []shard.Row
}

func newFetchers() chan *fetcher {
	free := make(chan *fetcher, maxFetchers)
	for range maxFetchers {
		free <- new(fetcher)
	}
	return free
}

// fetchesAside reports whether reads that need the disk should leave the line.
func (r *reads) fetchesAside(now shard.Instant) bool {
	return r.node.state.Cold(now) && r.places.reads.Load() < maxFetchQueue
}

// fetch brings the rows of a read that is about to be answered into memory. Any
// error will be met again by the read itself.
func (r *reads) fetch(ctx context.Context, req *wire.Request, out *wire.Response) {
	if out.Code != wire.OK || req.Verb == wire.Follow || !r.node.state.Cold(clock.Now()) {
		return
	}
	f := <-r.fetchers
	f.arena.Sparing = mayBeLong(req) // Feeds need the fetchers too.
	switch {
	case req.Verb == wire.Get && len(req.Queries) > 0:
		_, _, _ = r.query(ctx, req, new(wire.Response), &f.arena)
	case req.Verb == wire.Get:
		f.rows, _, _ = r.node.state.Get(req.Shard, req.Keys, f.rows[:0], &f.arena)
	default:
		f.rows, _, _ = r.node.state.Scan(req.Shard, req.Range, f.rows[:0], &f.arena)
	}
	clear(f.rows)
	f.arena.Reset()
	r.fetchers <- f
}
