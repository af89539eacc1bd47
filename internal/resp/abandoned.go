package resp

import (
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A client that gets no answer hangs up, sends its write elsewhere and goes on. The first copy
// may still be in this node's socket, or in the network, and must not run over the later ones.
// A Redis command has no deadline, so the node goes by what its kernel knows of the client.

const (
	// longGap is less than any stock client's timeout. So the connection has stood still for that
	// long before any write that was given up, whether the node or the network was the cause.
	longGap = 2500 * time.Millisecond
	// A hang-up that the network held comes a trip behind the command.
	minHangUpWait, maxHangUpWait = 2 * time.Millisecond, 500 * time.Millisecond
)

var errHungUp = wire.Refuse(wire.Unavailable, "not attempted, because the client has closed its connection, and may have sent this write elsewhere")

// gaps notices when a connection has stood still, other than in its own commands and replies.
type gaps struct {
	movedAt shard.Instant
	long    bool // There has been one since the last write.
}

func (g *gaps) look() {
	now := clock.Now()
	g.movedAt, g.long = now, g.long || now.Sub(g.movedAt) > longGap
}

func (g *gaps) excuse() { g.movedAt = clock.Now() }

// fenceAbandoned comes before writes start. A client may close its sending half right after its
// commands and still mean them, as nc and ioredis do, so it is doubted only after a long gap.
func (c *conn) fenceAbandoned() {
	if !c.gaps.long {
		return
	}
	c.gaps.long = false
	caller := link.CallerOf(c.stream.socket)
	if !caller.Gone && caller.Trip > 0 {
		c.pause()
		time.Sleep(min(max(2*caller.Trip, minHangUpWait), maxHangUpWait))
		caller.Gone = link.CallerOf(c.stream.socket).Gone
	}
	switch {
	case caller.Gone && c.view.owners != nil:
		c.done = true // If it still listens, it sends again what gets no reply, and its caller sees no error.
	case caller.Gone:
		c.fenceAll(fence{refusal: errHungUp, end: endless})
	}
}
