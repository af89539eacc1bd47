package resp

import "github.com/cascade-kv/cascade/internal/sys/clock"

// A client such as redis-py sends its whole pipeline again if the connection closes before the last
// reply. So a server that is closing still answers the rest of a pipeline that has begun to write.

// lastCall is the input that a connection takes once its server is closing.
type lastCall struct {
	made bool
	end  offset
}

// makeLastCall comes before a batch's last replies leave, so no input is yet in answer to them.
func (c *conn) makeLastCall() {
	if !c.done && !c.lastCall.made && c.closing() {
		c.lastCall = lastCall{made: true, end: c.pipelineEnd()}
	}
}

// nextBatch waits for commands, and reports whether there are any to run.
func (c *conn) nextBatch() bool {
	s := &c.stream
	if !c.closing() {
		err := c.awaitBatch()
		if lostInput := s.buf == nil; err == nil || lostInput || !c.closing() {
			return err == nil
		}
	}
	c.makeLastCall()
	if s.cursor()+offset(len(s.unread())) >= c.lastCall.end {
		return false
	}
	interruptRead(s.socket) // All of it is in hand.
	return c.awaitBatch() == nil
}

// pipelineEnd takes in the rest of such a pipeline, and returns its end, or zero. Only silence
// shows that end: a client may have had replies to all that has come, and still be sending.
func (c *conn) pipelineEnd() offset {
	if !c.login.writing || !c.library.resendsPipelines() {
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
