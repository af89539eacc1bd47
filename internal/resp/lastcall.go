package resp

import (
	"time"

	"github.com/cascade-kv/cascade/internal/link"
)

// A client such as redis-py sends its whole pipeline again if the connection closes before the last
// reply. So a server that is closing still answers the rest of a pipeline that has begun to write.

// lastCall is the input that a connection takes once its server is closing.
type lastCall struct {
	made bool
	end  offset
}

// nextBatch waits for commands, and reports whether there are any to run.
func (c *conn) nextBatch() bool {
	s, closing := &c.stream, &c.server.closing
	if !closing.Load() {
		err := c.awaitBatch()
		if lostInput := s.buf == nil; err == nil || lostInput || !closing.Load() {
			return err == nil
		}
	}
	if !c.lastCall.made {
		c.lastCall = lastCall{made: true, end: c.pipelineEnd()}
	}
	if s.cursor()+offset(len(s.unread())) >= c.lastCall.end {
		return false
	}
	interruptRead(s.socket) // All of it is in hand.
	return c.awaitBatch() == nil
}

// pipelineEnd takes in the rest of a pipeline that has written, and returns its end, or zero.
// A client that never pauses has no such end, and sends again only what gets no reply.
func (c *conn) pipelineEnd() offset {
	s := &c.stream
	if !c.login.writing || len(s.unread()) == 0 && link.Prompt(s.socket) == 0 && !s.arrives(time.Millisecond) {
		return 0
	}
	s.drain()
	end := s.received
	if s.gather(quietTime, maxBacklogBytes); s.received > end {
		return 0
	}
	return end
}
