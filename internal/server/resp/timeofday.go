package resp

import (
	"context"
	"sync"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// borrowedTime is a primary's time of day, for a node whose own vote is tied, or a gateway that doubts what it was told (W3).
type borrowedTime struct {
	mu   sync.Mutex
	wall shard.WallTime
	at   shard.Instant
	told bool // The primary answered.
}

var errTimeUnknown = wire.Refuse(wire.Unavailable, "the time of day rests on one clock that may be wrong, and the primary has not told its own")

// timeIn returns the time from which to count what is left of a life in a shard.
func (s *Server) timeIn(id shard.ID) (shard.WallTime, *wire.Refusal) {
	if own, known := s.ownTime(); known {
		return own, nil
	}
	b := s.backend
	t := &b.borrowed
	t.mu.Lock()
	defer t.mu.Unlock()
	if clock.Now().Sub(t.at) > borrowFor {
		ctx, cancel := context.WithTimeout(s.ctx, borrowFor)
		defer cancel()
		ask := shard.Op{Kind: shard.OpCheck, Key: shard.KeyIn(id, b.shards)}
		command.Never().Bind(&ask)
		theirs, told := command.Missed(b.change(ctx, id, []shard.Write{{Ops: []shard.Op{ask}}}, true, nil)[0].numbers)
		t.wall, t.at, t.told = theirs.Latest, clock.Now(), told
	}
	switch {
	case t.told:
		return t.wall + shard.WallTime(clock.Now().Sub(t.at).Milliseconds()), nil
	case s.doubtsTime():
		return 0, errTimeUnknown
	default:
		return b.now().Earliest, nil // Keys live by the longer count.
	}
}

// ownTime returns the server's time of day, and whether that is good enough to count from.
func (s *Server) ownTime() (_ shard.WallTime, known bool) {
	own := s.backend.now()
	return own.Latest, !s.doubtsTime() && own.Latest-own.Earliest <= shard.WallTime(walltime.Tolerance.Milliseconds())
}

func (s *Server) doubtsTime() bool { return s.opts.DoubtsTime != nil && s.opts.DoubtsTime() }

// awaitSighting comes before the node's own copy tries c.request. A Redis client tells no time,
// so a quick read needs another host's word that the node was not paused (R6). The commands that
// arrived together share it.
func (c *conn) awaitSighting() {
	await := c.server.opts.AwaitSighting
	if c.sighted == c.view.arrival || c.request.MaxAge == 0 || await == nil || c.flow.busy() {
		return
	}
	c.turn.End()
	c.await(func() { await(c.server.ctx, c.view.arrival) })
	c.sighted, c.sightedAge = c.view.arrival, c.view.maxAge
}
