package resp

import (
	"github.com/cascade-kv/cascade/internal/net/poll"
)

// This file is the loop of each processor. It reads the idle connections that have new input, gives their reads to one
// turn, and sends the replies. It never waits for a client or a disk. A connection with anything else to do goes on
// by itself, on a goroutine of its own, from where the loop has left its batch.

// These bound how long the first connection of a turn waits for the last, and the turn's memory.
const maxTurnMembers, maxTurnKeys = 64, 2048

// serveReady takes connections that were parked. What it cannot do at once, it leaves to other goroutines.
func (s *Server) serveReady(ready []*conn) {
	var last func() // The work that this goroutine keeps.
	start := func(work func()) {
		if last != nil {
			poll.Go(last)
		}
		last = work
	}
	// Quick reads and linearizable ones take separate turns, since a round may need a trip to another region.
	var turns [2]*turn
	for _, c := range ready {
		if instead := c.takeInput(); instead != nil {
			start(instead)
			continue
		}
		held := false
		for i := 0; i < len(turns) && !held && (i == 0 || len(turns[0].members) > 0); i++ {
			if turns[i] == nil {
				turns[i] = s.takeTurn(false)
			}
			if held = turns[i].hold(c); len(turns[i].keys) >= maxTurnKeys {
				start(turns[i].serveAll)
				turns[i] = nil
			}
		}
		if !held {
			start(c.idle.goOn)
		}
	}
	for _, t := range turns {
		switch {
		case t == nil:
		case len(t.members) == 0:
			t.end()
		default:
			start(t.serveAll)
		}
	}
	last()
}

// takeInput begins a batch with what a parked connection has been sent. If that cannot be done without a wait, it returns what to call instead.
func (c *conn) takeInput() (instead func()) {
	c.wake()
	s := &c.stream
	if c.subscriber != nil || s.received == 0 || !s.toldOfStalls || c.troubles.unsealed || c.closing() {
		return c.idle.serveOn
	}
	s.impatient = true
	_ = c.receive() // A later read meets the same error.
	s.impatient = false
	if len(s.unread()) == 0 {
		return c.idle.serveOn
	}
	c.beginBatch()
	return nil
}

// serve runs a turn of parked connections, and ends it.
func (t *turn) serve() {
	t.stampAll()
	t.run()
	for i := range t.members {
		if m := &t.members[i]; !m.released {
			t.release(m)
			m.released = !m.whole || m.answered < m.n || m.closing()
			if m.released {
				poll.Go(m.idle.goOn)
			}
		}
	}
	t.sendReplies()
}

// release gives a member back its connection.
func (t *turn) release(m *member) {
	m.takeAnswered()
	if m.released = true; t.linearizable && m.answered < m.n {
		m.stamp()
	}
}

// sendReplies ends the batches of the members that have all their replies, and then the turn. If one of them
// has to wait for its client, this goroutine stays with that one, and another takes the rest.
func (t *turn) sendReplies() {
	for t.unsent < len(t.members) {
		m := &t.members[t.unsent]
		if t.unsent++; m.released {
			continue
		}
		c := m.conn
		c.stream.beforeWait = t.passOn
		c.batchCommands++ // As for the look that finds no further command.
		c.endCommands()
		more := c.finishBatch()
		passedOn := c.stream.beforeWait == nil
		c.stream.beforeWait = nil
		switch {
		case passedOn:
			c.serveBatches(more)
			return
		case !more:
			poll.Go(c.end)
		case !c.park():
			poll.Go(c.idle.serveOn)
		}
	}
	t.end()
}
