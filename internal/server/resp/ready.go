package resp

import (
	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file is the loop of each processor. It reads the idle connections that have new input, gives their reads to one
// turn, and sends the replies. It never waits for a client or a disk. A connection with anything else to do goes on
// by itself, on a goroutine of its own, from where the loop has left its batch.

const (
	// maxReady bounds how long the first connection that the loop has read waits for the last.
	maxReady = 64
	// A node takes quick reads in several small turns, which share a ping. Their keys and replies then stay in the processor's caches.
	smallTurnKeys, smallTurnBytes = 256, 128 << 10
	// Other turns are large, since each waits for another node. Each keeps the memory of its
	// largest use, and a crowd needs hundreds of them at once. So above crowdedTurnConns they are smaller.
	largeTurnKeys, crowdedTurnKeys, crowdedTurnConns = 2048, 512, 256
)

// serveReady takes connections that were parked. What it cannot do at once, it leaves to other goroutines.
func (s *Server) serveReady(ready []*conn) {
	var last func() // The work that this goroutine keeps.
	start := func(work func()) {
		if last != nil {
			poll.Go(last)
		}
		last = work
	}
	// Quick reads take no turn with linearizable ones, since a round may need a trip to another region.
	quick := s.takeTurn(false)
	var linearizable *turn
	for _, c := range ready {
		if instead := c.takeInput(); instead != nil {
			start(instead)
			continue
		}
		switch quick.kindOfInput(c) {
		case quickReads:
			quick.waiting = append(quick.waiting, c)
		case linearizableReads:
			if linearizable == nil {
				linearizable = s.takeTurn(false)
			}
			linearizable.waiting = append(linearizable.waiting, c)
		default:
			start(c.idle.goOn)
		}
	}
	if linearizable != nil {
		start(linearizable.serveAll)
	}
	if len(quick.waiting) > 0 {
		start(quick.serveAll)
	} else {
		quick.end()
	}
	last()
}

// inputKind is what a connection's input starts with.
type inputKind uint8

const (
	otherCommands inputKind = iota
	quickReads
	linearizableReads
)

// kindOfInput needs a turn without members, and leaves it so.
func (t *turn) kindOfInput(c *conn) inputKind {
	defer t.empty()
	switch {
	case !t.hold(c, 1):
		return otherCommands
	case t.linearizable:
		return linearizableReads
	}
	return quickReads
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

// serve takes turns for the connections that wait, whose input is all of one kind and has all arrived.
func (t *turn) serve() {
	t.arrival, t.ownCopy.sighted = clock.Now(), false
	t.goOn()
}

// goOn is the rest of serve, from the sending of a turn's replies on.
func (t *turn) goOn() {
	for t.sendReplies() {
		t.empty()
		if t.admitted == len(t.waiting) {
			t.end()
			return
		}
		if t.admit(); len(t.members) > 0 {
			t.run()
			t.releaseAll()
		}
	}
}

// admit makes members of the next connections that wait.
func (t *turn) admit() {
	for replyBytes := 0; t.admitted < len(t.waiting) && !t.isFull(replyBytes); t.admitted++ {
		c, keys := t.waiting[t.admitted], len(t.keys)
		usual := c.held.usual
		c.takeOutput()
		if c.view.arrival = t.arrival; !t.hold(c, c.keysToHold()) { // The arrival is after each has taken its age.
			poll.Go(c.idle.goOn)
		}
		replyBytes += usual * (len(t.keys) - keys)
	}
	if rest := t.waiting[t.admitted:]; len(rest) > 0 && t.isLarge() {
		next := t.server.takeTurn(false)
		next.waiting = append(next.waiting, rest...)
		clear(rest)
		t.waiting = t.waiting[:t.admitted]
		poll.Go(next.serveAll)
	}
}

func (t *turn) isLarge() bool { return t.linearizable || t.server.opts.Gateway }

// isFull takes the size that the members expect of their replies.
func (t *turn) isFull(replyBytes int) bool {
	switch {
	case !t.isLarge():
		return len(t.keys) >= smallTurnKeys || replyBytes >= smallTurnBytes
	case t.server.open.Load() > crowdedTurnConns:
		return len(t.keys) >= crowdedTurnKeys
	}
	return len(t.keys) >= largeTurnKeys
}

// releaseAll lets the members go on by themselves that need more than to have their replies sent.
func (t *turn) releaseAll() {
	for i := range t.members {
		m := &t.members[i]
		if m.released {
			continue
		}
		m.takeAnswered()
		switch {
		case t.needsOnlyARound(m):
			m.stamp()
			m.released = true
			t.waiting = append(t.waiting, m.conn)
		case !m.whole || m.answered < m.n || m.closing():
			t.release(m)
		}
	}
}

// needsOnlyARound reports that a member has shown a row which was written during the round, so that its further reads need
// a later instant. Beside writes to hot keys that is usual. Such members share the next round, unless their replies have waited long.
func (t *turn) needsOnlyARound(m *member) bool {
	stopped := t.linearizable && m.shared.passed() && m.answered < m.n && !m.failed
	return stopped && len(m.out.Buf) < m.held.free && !m.closing() && t.arrival.Sub(m.sentAt) < restampAfter
}

// release follows takeAnswered, and has a member go on by itself.
func (t *turn) release(m *member) {
	if t.linearizable {
		m.stamp()
	}
	m.released = true
	poll.Go(m.idle.goOn)
}

// sendReplies ends the batches of the members that have all their replies. If one of them has to wait for
// its client, this goroutine stays with that one, and another takes the turn. It then reports false.
func (t *turn) sendReplies() bool {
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
			return false
		case !more:
			poll.Go(c.end)
		case !c.park():
			poll.Go(c.idle.serveOn)
		}
	}
	return true
}
