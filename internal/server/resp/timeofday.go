package resp

import (
	"context"
	"sync"

	"github.com/cascade-kv/cascade/internal/protocol/mutate"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// borrowedTime is a primary's time of day, for a node whose own vote is tied, or a gateway that doubts what it was told (W3).
type borrowedTime struct {
	mu   sync.Mutex
	wall shard.WallTime
	at   shard.Instant
}

// timeIn returns the time from which to count what is left of a life in a shard.
func (s *Server) timeIn(id shard.ID) shard.WallTime {
	b := s.backend
	own := b.now()
	doubted := s.opts.DoubtsTime != nil && s.opts.DoubtsTime()
	if !doubted && own.Latest-own.Earliest <= shard.WallTime(walltime.Tolerance.Milliseconds()) {
		return own.Latest
	}
	t := &b.borrowed
	t.mu.Lock()
	defer t.mu.Unlock()
	if clock.Now().Sub(t.at) > borrowFor {
		ctx, cancel := context.WithTimeout(s.ctx, borrowFor)
		defer cancel()
		ask := shard.Op{Kind: shard.OpCheck, Key: shard.KeyIn(id, b.shards)}
		mutate.Never().Bind(&ask)
		theirs, told := mutate.Missed(b.change(ctx, id, []shard.Write{{Ops: []shard.Op{ask}}}, true, nil)[0].numbers)
		if t.wall, t.at = theirs.Latest, clock.Now(); !told {
			t.wall = b.now().Earliest // Keys live by the longer count.
		}
	}
	return t.wall + shard.WallTime(clock.Now().Sub(t.at).Milliseconds())
}

// awaitSighting comes before the node's own copy tries c.request. A Redis client tells no time,
// so a quick read needs another host's word that the node was not paused (R6). The commands that
// arrived together share it.
func (c *conn) awaitSighting() {
	await := c.server.opts.AwaitSighting
	if c.sighted == c.view.arrival || c.request.MaxAge == 0 || await == nil || len(c.window.jobs) > 0 {
		return
	}
	c.turn.End()
	c.await(func() { await(c.server.ctx, c.view.arrival) })
	c.sighted = c.view.arrival
}
