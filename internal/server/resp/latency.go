package resp

import (
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Commands are timed as their client sees them, from their arrival at the machine until their replies have left.
// The unit is the batch, and the clock's readings are those that presence takes anyway. See journal/timing-from-arrival.md.

// headBytes of a batch are kept, in case it turns out slow.
const headBytes = 160

// timedBatch is a batch whose last reply has yet to leave.
type timedBatch struct {
	arrival  shard.Instant
	end      offset
	commands int
	polls    bool // It has asked to wait, which is not slowness.
	headSize uint8
	head     [headBytes]byte
}

// queuedInput says that all input before an offset had come by some time.
type queuedInput struct {
	end offset
	by  shard.Instant
}

// startTiming follows presence.beginBatch, and takes when the last batch began.
func (c *conn) startTiming(last shard.Instant) {
	if !c.flow.busy() {
		c.timed = c.timed[:0]
	}
	c.timed = append(c.timed, timedBatch{arrival: c.dateInput(last), end: endless})
	b := &c.timed[len(c.timed)-1]
	b.headSize = uint8(copy(b.head[:], c.stream.unread()))
	if c.parser.skipping {
		b.headSize = 0 // It begins inside a value.
	}
	c.card.setBusy(c.timed[0].arrival)
}

// dateInput returns a time by which the first of the commands in hand had arrived.
func (c *conn) dateInput(last shard.Instant) shard.Instant {
	s, now := &c.stream, c.presence.batchAt
	arrival := now
	if now.Sub(last) > stillTime {
		arrival = now.Add(-link.CallerOf(s.socket).Silent)
	}
	switch q := c.queued; {
	case s.cursor() < q.end:
		if !c.presence.backlogged { // Under TLS the end lies too far out.
			c.queued.end = 0
		}
		return min(arrival, q.by)
	case c.presence.backlogged && now.Sub(q.by) > defaultSlowTime:
		c.queued = queuedInput{s.received + offset(link.Unread(s.socket)), arrival}
	}
	return arrival
}

// countBatch follows the start of a batch's last command.
func (c *conn) countBatch() {
	b := &c.timed[len(c.timed)-1]
	if b.end, b.commands = c.stream.cursor(), c.batchCommands; !c.done {
		b.commands-- // The last look found none.
	}
	if c.card.commands.Add(int64(b.commands)); b.commands == 0 {
		c.timed = c.timed[:len(c.timed)-1]
	}
}

// excusePoll comes before a command that waits for news.
func (c *conn) excusePoll() {
	c.timed[len(c.timed)-1].polls = true
	c.card.setIdle(c.presence.batchAt)
}

// stopTiming follows a flush, and ends the batches that have all their replies.
func (c *conn) stopTiming() {
	answered, now, n := endless, c.presence.movedAt, 0
	if c.flow.busy() && len(c.flow.queue[0].jobs) > 0 {
		answered = c.flow.queue[0].jobs[0].at
	}
	for ; n < len(c.timed) && c.timed[n].end <= answered; n++ {
		if b := &c.timed[n]; !b.polls {
			c.server.opts.Meter.Answered(b.commands, b.arrival, now)
			c.server.slow.consider(c, b, now.Sub(b.arrival))
		}
	}
	if n < len(c.timed) {
		c.timed = c.timed[n:]
		c.card.setBusy(c.timed[0].arrival)
	} else {
		c.timed = c.timed[:0]
		c.card.setIdle(now)
	}
}
