package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// maxServerJobs bounds the pipelined commands that wait, over all connections.
	maxServerJobs = 16384
	// freeJobs is the window that a connection has without asking.
	freeJobs = 8
	// readWindowJobs is the most room that a window of reads takes. It holds few jobs,
	// but they wake together, each shard's on a goroutine of its own.
	readWindowJobs = 4 * maxWindowRows
	// longCommandBytes keeps one long command from hiding the short ones behind it.
	longCommandBytes = 128

	// Read buffers share serverReadBytes, down to crowdedReadBytes each.
	serverReadBytes  = 16 << 20
	crowdedReadBytes = 16 << 10
)

var (
	errCrowded   = wire.Refuse(wire.Overloaded, "too many commands wait on this node")
	crowdedReply = "-" + errCrowded.Error() + "\r\n"
)

// shed refuses the present command, in its turn and as cheaply as it can.
func (c *conn) shed(write bool) {
	if c.settle(); write {
		c.fenceAll(fence{refusal: errCrowded, end: endless}) // The rest is shed with it.
	}
	c.out.Buf = append(c.out.Buf, crowdedReply...)
}

// reserve takes room for a window that has used up its free jobs, as much as the
// commands in hand may need. It reports false if the node has had no room for too long.
func (c *conn) reserve() bool {
	w := &c.window
	want := min(freeJobs+1+len(c.stream.unread())/max(1, min(c.commandBytes, longCommandBytes)), maxWindowJobs)
	if w.rows > 0 {
		want = min(want, readWindowJobs)
	}
	if !c.server.room.TryAcquire(int64(want)) {
		c.turn.End()
		c.server.backend.crowded.Add(1)
		defer c.server.backend.crowded.Add(-1)
		ctx, cancel := context.WithTimeout(c.server.ctx, maxRoomWait)
		defer cancel()
		if c.await(func() { c.shedding = c.server.room.Acquire(ctx, int64(want)) != nil }); c.shedding {
			return false
		}
	}
	w.jobs, w.reserved = slices.Grow(w.jobs, want-len(w.jobs)), want
	return true
}

func (c *conn) release(reserved int) {
	if reserved > 0 {
		c.server.room.Release(int64(reserved))
	}
}

// readLimit returns how far a connection's buffer may grow for a pipeline.
func (s *Server) readLimit() int {
	return min(max(serverReadBytes/max(1, int(s.open.Load())), crowdedReadBytes), maxReadBytes)
}
