package node

import (
	"cmp"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A follower mostly wakes for one small frame of reads. The loop that has found the frame serves it as far as that
// takes no wait, which is usually to its end. A worker goes on from there, with the same batch.

// begun is what serveAtOnce has left to serveNext, beside the workspace's batch.
type begun struct {
	handedOver bool
	rest       []byte // Of the batch's frame.
	malformed  error
}

// serveAtOnce is the first stage of serveNext. It never waits.
func (c *client) serveAtOnce() (done bool) {
	for c.conn.Buffered() {
		frame := c.conn.FrameAtHand(admit.SmallBytes)
		if frame == nil {
			c.begun.handedOver = true
			return false
		}
		c.takeWorkspace()
		rest, malformed := c.decode(frame)
		if len(rest) > 0 || malformed != nil || !c.readAtOnce() {
			c.begun = begun{true, rest, malformed}
			return false
		}
		c.forgetBatch()
	}
	if c.workspace == nil {
		return true
	}
	unsent := c.sendGathered()
	c.turn.End()
	if unsent != nil || c.fruitless > 0 || c.conn.Backlog() > clientBacklog {
		c.begun.handedOver = true
		return false
	}
	c.fruitless = 0
	c.giveWorkspaceBack()
	return true
}

// readAtOnce answers the batch's first reads from memory, and reports whether those were all of its requests.
func (c *client) readAtOnce() bool {
	for i := range c.batch {
		if req := &c.batch[i]; req.Verb != wire.Get && req.Verb != wire.Scan {
			return false
		}
	}
	arrival := clock.Now()
	c.noteWait(arrival)
	c.remind(arrival)
	c.serveGets(arrival)
	if len(c.batch) == 0 {
		return true
	}
	if c.node.state.Cold(arrival) {
		return false
	}
	c.node.state.WarmReads(c.keys)
	c.arena.MemoryOnly = true
	for ; c.served < len(c.batch) && len(c.out) <= state.SparingBytes/2; c.served++ {
		if answered, _ := c.node.reads.trySparing(&c.batch[c.served], arrival, &c.response, &c.arena); !answered {
			return false
		}
		c.out, c.fruitless = c.response.Append(c.out), c.fruitless-1
	}
	return c.served == len(c.batch)
}

// nextFrame waits for a frame, unless serveAtOnce has handed over. Then it finishes that batch, and returns the rest of its frame.
func (c *client) nextFrame() ([]byte, error) {
	left := c.begun
	if !left.handedOver {
		return c.conn.ReadFrame()
	}
	c.begun = begun{}
	if c.workspace == nil {
		return nil, nil
	}
	var err error
	if gathered := len(c.out); gathered > state.SparingBytes/2 && c.served < len(c.batch) { // A small frame may ask for much.
		err = c.awaitTurn(gathered)
	}
	if err == nil {
		err = cmp.Or(c.serveBatch(), left.malformed)
	}
	c.forgetBatch()
	c.turn.End()
	if err != nil {
		return nil, err
	}
	return left.rest, c.awaitRoom()
}
