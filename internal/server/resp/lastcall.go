package resp

import (
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A client such as redis-py sends its whole pipeline again if the connection closes before the last
// reply. So a server that is closing still answers the rest of a pipeline that has begun to write.

// lastCall is the input that a connection takes once its server is closing.
type lastCall struct {
	made bool
	end  offset
}

// makeLastCall comes before a batch's last replies leave, so no input is yet in answer to them.
func (c *conn) makeLastCall() {
	if !c.done && !c.lastCall.made && c.server.closing.Load() {
		c.lastCall = lastCall{made: true, end: c.pipelineEnd()}
	}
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
	if len(s.unread()) > 0 { // Part of a command is unanswered input too.
		c.makeLastCall()
	}
	if s.cursor()+offset(len(s.unread())) >= c.lastCall.end {
		return false
	}
	interruptRead(s.socket) // All of it is in hand.
	return c.awaitBatch() == nil
}

// pipelineEnd takes in the rest of such a pipeline, and returns its end, or zero.
func (c *conn) pipelineEnd() offset {
	// If all input is answered, what comes next may be another pipeline, which must not be cut half-way.
	unanswered := c.stream.cursor() < c.stream.received || link.Prompt(c.stream.socket) > 0
	if !c.login.writing || !c.library.resendsPipelines() || !unanswered {
		return 0
	}
	const quietLooks = 3 // Close may cut one short.
	s, began := &c.stream, clock.Now()
	for quiet := 0; quiet < quietLooks && clock.Now().Sub(began) < closingWriteTime; quiet++ {
		before := s.received
		if s.gather(quietTime/(quietLooks-1), maxBacklogBytes); s.received > before {
			quiet = -1
		}
	}
	return s.received
}

// windingUp reports that a write of such a pipeline has been refused, and the server takes no more. Its
// reads are then refused too, since they could use up the time in which the client must be answered.
func (c *conn) windingUp() bool {
	return c.library.resendsPipelines() && c.server.backend.stopping.Load() && c.troubles.fenced(c.commandAt)
}
