package resp

import (
	"math"

	"github.com/cascade-kv/cascade/internal/wire"
)

// fence keeps a pipeline free of holes. When a write is refused, shed or unknown, the writes
// that had arrived before its reply left are refused too. It spans the connection, or one
// shard after CS.ORDER SHARD. The zero value holds nothing back.
type fence struct {
	refusal *wire.Refusal // For the writes behind it.
	end     offset        // It covers the commands that start before this.
}

// endless is a fence's end until the reply to the failed write is about to leave.
const endless offset = math.MaxInt64

func fenceBehind(failure *wire.Refusal) fence {
	return fence{end: endless, refusal: wire.Refuse(wire.Unavailable, "not attempted, because an earlier write of this pipeline failed: %s", failure.Reason)}
}

func (f *fence) covers(command offset) bool { return command < f.end }

// fenced reports whether any fence covers a command.
func (t *troubles) fenced(command offset) bool {
	for _, l := range t.lanes {
		if l.fence.covers(command) {
			return true
		}
	}
	return t.fence.covers(command)
}

// fenceAll follows the refusal of a write that reached no lane. Earlier commands must have settled.
func (c *conn) fenceAll(raised fence) {
	if t := &c.troubles; !t.fence.covers(c.commandAt) {
		t.fence, t.unsealed = raised, true
	}
}

// sealFences comes before replies are sent. It takes in what the client has sent without
// having seen them, and ends the fences there. If that is too much, they stay endless for now.
func (c *conn) sealFences() {
	t := &c.troubles
	if !t.unsealed || c.unanswered > 0 || !c.stream.drain() {
		return
	}
	t.fence.end, t.unsealed = min(t.fence.end, c.stream.received), false
	c.login.lapse.end = min(c.login.lapse.end, c.stream.received)
	for _, l := range t.lanes {
		l.fence.end = min(l.fence.end, c.stream.received)
	}
}
