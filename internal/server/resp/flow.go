package resp

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A window runs to its end before its connection reads again, so a command that comes a moment late
// waits for a whole commit. A gateway's connection has a flow instead. It goes on taking commands while
// earlier ones run, starts each as soon as its shard is free, and sends each reply as soon as its turn has come.
//
// Only the connection's goroutine touches the flow. Requests run beside it as flights: see flight.go.

const (
	maxFlowCommands = 4096
	maxFlowBytes    = 2 << 20

	// A shard's writes that miss a request wait for its commit. So where that takes long, or more input is
	// at hand, writes start once the client has been quiet for a fiftieth of a commit, or after a tenth of one.
	quietShare, gatherShare = 50, 10
)

// flow holds a connection's commands that have started and are not yet answered.
type flow struct {
	queue  []*ticket // In the order sent.
	tracks map[shard.ID]*track
	ready  []*track // Those that could start a flight, longest waiting first.
	// unproven are flights of writes that wait for proof that the client is there. They count as under way.
	unproven []*flight

	flights, rows int   // Under way.
	deep          bool  // It is counted in Server.deepFlows.
	commandBytes  int   // Of the queue.
	commands      stake // Their lease, if they need one.
	answerBytes   int   // Of the answers in the queue that have no lease.
	usual         int   // See holdings.
	known         bool

	quiet    time.Duration // For how long it has listened since the last input.
	farewell farewell

	mu        sync.Mutex
	finished  []*flight
	listening bool          // The connection waits for input, and must be interrupted for news.
	news      chan struct{} // Tells one that does not.
}

// ticket is one command of a flow.
type ticket struct {
	jobs    []*job // One for each of its shards.
	open    int    // Those that have yet to run.
	reply   func(*output)
	arrival shard.Instant

	commandBytes int
	valueBytes   int // That its jobs have read.
	// A flight leaves its memory with its last command, as a lease or as a part of flow.answerBytes.
	leased, unleased int
	borrowed         bool // Its answers have the connection's loan.
	fences           int  // That its writes have raised.
}

// task is a job with its command.
type task struct {
	*job
	of *ticket
}

// track is a flow's jobs on one shard. It is ready, has a flight, or lacks room.
type track struct {
	shard   shard.ID
	waiting []task
	flight  *flight
	lacking bool // Its first job must wait until it is next to be answered, and then have a loan.
	setback setback
}

func newFlow(s *Server) *flow {
	if !s.opts.Gateway {
		return nil
	}
	return &flow{tracks: map[shard.ID]*track{}, commands: stake{of: &s.leases}, news: make(chan struct{}, 1)}
}

// busy is false for the nil flow of a node's connection.
func (f *flow) busy() bool { return f != nil && len(f.queue) > 0 }

// joinFlow takes a job in place of the window, and reports whether it did. After CS.ORDER ALL,
// reads still take the window, which lets those of many shards share a round.
func (c *conn) joinFlow(j *job) bool {
	f := c.flow
	switch {
	case f == nil:
		return false
	case isOnlyReply(j):
		if f.busy() {
			c.push(&ticket{reply: func(o *output) { j.step.reply(o, &j.result) }})
			return true
		}
		return false
	case c.order == acrossShards && !j.writes():
		c.drainFlow()
		return false
	case c.order == acrossShards && f.tracks[j.shard] == nil:
		c.settle()
	}
	c.push(&ticket{jobs: []*job{j}})
	return true
}

// push adds the present command to the flow, and returns once there is room for another.
func (c *conn) push(p *ticket) {
	f := c.flow
	if !f.busy() {
		f.quiet = 0
	}
	p.open, p.arrival, p.commandBytes = len(p.jobs), c.view.arrival, c.commandBytes
	for _, j := range p.jobs {
		t := f.tracks[j.shard]
		if t == nil {
			t = &track{shard: j.shard}
			f.tracks[j.shard], f.ready = t, append(f.ready, t)
		}
		if j.transaction != nil {
			p.commandBytes += j.transaction.retained
		}
		j.at, t.waiting = c.commandAt, append(t.waiting, task{j, p})
		c.noteJob(j)
		c.seat.queue(j, 1)
	}
	f.queue, f.commandBytes = append(f.queue, p), f.commandBytes+p.commandBytes
	if !c.flowHasRoom(1) {
		const hysteresis = 2 // Otherwise each request would carry one command.
		c.runFlowUntil(func() bool { return c.flowHasRoom(hysteresis) })
	}
}

// flowHasRoom reports that the flow is within this part of its limits. The deep ones share
// the server's jobs evenly, so a client that takes no replies keeps nothing from the others.
func (c *conn) flowHasRoom(parts int) bool {
	f, s := c.flow, c.server
	if deep := len(f.queue) >= freeJobs; deep && !f.deep {
		f.deep = true
		s.deepFlows.Add(1)
	}
	if f.deep && parts*len(f.queue) >= min(max(maxServerJobs/int(s.deepFlows.Load()), freeJobs), maxFlowCommands) {
		return false
	}
	return f.commandBytes <= c.held.free || parts*f.commandBytes <= maxFlowBytes && f.commands.raiseTo(f.commandBytes)
}

// drainFlow finishes the flow's commands, and writes their replies.
func (c *conn) drainFlow() {
	if c.flow.busy() {
		c.runFlowUntil(func() bool { return false })
		c.stamp()
	}
}

// runFlowUntil starts no further command, and returns once the flow is empty or enough is true.
// Meanwhile it reads ahead, for a hang-up.
func (c *conn) runFlowUntil(enough func() bool) {
	f, s, more := c.flow, &c.stream, true
	chunk := sync.OnceValue(func() []byte { return make([]byte, spoolChunkBytes) })
	for {
		if c.advance(false); !f.busy() || enough() {
			return
		}
		c.pause()
		c.sendReplies()
		if more && !c.done && !f.farewell.seen && s.backlog.size() < afterGap.bytes && s.hasBacklogRoom() {
			_, more = c.listen(0, func() error { return s.readAhead(chunk()) })
		} else {
			<-f.news
		}
	}
}

// keepFlowing follows a batch, and runs further batches until the flow is empty or it can take no more input.
func (c *conn) keepFlowing() {
	for f := c.flow; f.busy() && c.held.loan.bytes == 0; {
		startAt := c.advance(true)
		if !f.busy() {
			return
		}
		c.sendReplies()
		if c.stopTiming(); c.done || !c.inputFits() {
			return
		}
		switch arrived, more := c.listen(startAt, c.receive); {
		case arrived:
			c.runBatch()
			c.limitStranger()
		case !more:
			if !c.closing() { // Otherwise listen may not have met the end.
				c.seat.endInput()
			}
			return
		}
	}
}

func (c *conn) sendReplies() {
	if len(c.out.Buf) > 0 {
		c.flush()
	}
}

// inputFits reports that receive would not put the command in hand aside, which must not be interrupted.
func (c *conn) inputFits() bool {
	size := cap(c.stream.buf)
	return len(c.stream.unread()) < size || size < crowdedReadBytes || c.held.input.raiseTo(2*size)
}

// advance takes in the flights that have ended, writes the replies that are due, and starts what can
// start. With gather, writes may wait for company, and it returns until when. Otherwise it returns zero.
//
// Invariant: afterwards a busy flow has a flight, or writes that wait.
func (c *conn) advance(gather bool) (startAt shard.Instant) {
	f := c.flow
	f.mu.Lock()
	finished := f.finished
	f.finished = nil
	f.mu.Unlock()
	for _, p := range finished {
		c.finish(p)
	}
	for c.answerFlow(); !c.done && c.lendToFirst(); {
		c.answerFlow()
	}
	if !c.done {
		startAt = c.startFlights(gather)
	}
	if c.done {
		c.dropFlow()
	}
	return startAt
}

// answerFlow writes the replies of the first commands that have run.
func (c *conn) answerFlow() {
	f := c.flow
	for f.busy() && f.queue[0].open == 0 && !c.done {
		p := c.pop()
		if p.reply != nil {
			p.reply(&c.out)
		} else {
			p.jobs[0].step.answer(&c.out, &p.jobs[0].result)
		}
		c.unanswered, f.farewell.replied = c.unanswered-p.fences, f.farewell.seen
		if c.flushIfFull(); p.leased > 0 || p.borrowed {
			c.unload()
		}
	}
}

// pop takes the first command out of the flow. Its answers' lease passes to the connection.
func (c *conn) pop() *ticket {
	f := c.flow
	p := f.queue[0]
	f.queue[0], f.queue = nil, f.queue[1:]
	f.commandBytes, f.answerBytes = f.commandBytes-p.commandBytes, f.answerBytes-p.unleased
	if c.held.answers.bytes += p.leased; f.commandBytes <= c.held.free {
		f.commands.release()
	}
	if f.deep && !f.busy() {
		f.deep = false
		c.server.deepFlows.Add(-1)
	}
	return p
}

// dropFlow empties the flow of a connection that has ended, once nothing is in flight.
func (c *conn) dropFlow() {
	f := c.flow
	c.giveUp()
	if c.startWrites(nil, true); f.flights > 0 {
		return
	}
	for f.busy() {
		c.pop()
	}
	clear(f.tracks)
	f.ready = nil
}

// startFlights starts the ready tracks that there is room for, and returns when the first of those that gather will start.
func (c *conn) startFlights(gather bool) (startAt shard.Instant) {
	f, now := c.flow, clock.Now()
	var writes []*flight
	ready, left := f.ready, f.ready[:0]
	for _, t := range ready {
		first, at := t.waiting[0], shard.Instant(0)
		if gather && first.writes() {
			at = c.gatherUntil(first.of, now)
		}
		switch {
		case at > now && (startAt == 0 || at < startAt):
			startAt = at
		case at > now, f.flights > 0 && (c.order == acrossShards || f.rows >= maxWindowRows && first.rows() > 0):
		case first.writes():
			if len(writes) == 0 {
				c.checkPresence()
			}
			writes = append(writes, c.newFlight(t, len(t.waiting)))
			continue
		default:
			go c.fly(c.newFlight(t, len(t.waiting)))
			continue
		}
		left = append(left, t)
	}
	clear(ready[len(left):])
	f.ready = left
	c.startWrites(writes, false)
	return startAt
}

func (c *conn) startWrites(flights []*flight, insist bool) {
	for _, p := range c.claimWrites(flights, insist) {
		go c.fly(p)
	}
}

// gatherUntil returns how long a write should wait for the rest of its pipeline, or zero.
func (c *conn) gatherUntil(write *ticket, now shard.Instant) shard.Instant {
	commit := time.Duration(c.server.commitTime.Load())
	if !c.presence.backlogged && commit < slowCommit {
		return 0
	}
	quiet := min(max(commit/quietShare, leastQuiet), mostQuiet)
	return min(now.Add(quiet-c.flow.quiet), write.arrival.Add(max(commit/gatherShare, 2*leastQuiet)))
}

// lendToFirst runs what is left of the first command, if only a lack of room holds it up, and reports whether it did.
func (c *conn) lendToFirst() bool {
	f := c.flow
	if !f.busy() {
		return false
	}
	first, rows := f.queue[0], 0
	var lacking []*track
	for _, j := range first.jobs {
		if t := f.tracks[j.shard]; t != nil && t.lacking && t.waiting[0].job == j {
			lacking, rows = append(lacking, t), rows+j.rows()
		}
	}
	if len(lacking) < first.open {
		return false
	}
	c.borrow(min(f.usual*rows, maxSpreadBytes))
	first.borrowed = true
	for _, t := range lacking {
		if t.waiting[0].writes() {
			c.checkPresence()
			c.startWrites(nil, true) // This one may have to wait for a claim that waits for those.
		}
		if c.done {
			return false
		}
		p := c.newFlight(t, 1)
		if p.lane.held = &c.held; p.writes {
			c.claimWrites([]*flight{p}, true)
		}
		p.run()
		c.finish(p)
	}
	c.held.usual = 0 // The flow has it now.
	return true
}

// listen waits in receive for input, for the end of a flight, or until a time that is not zero. It reports
// whether input has arrived, and whether more may.
func (c *conn) listen(until shard.Instant, receive func() error) (arrived, more bool) {
	f, socket, began := c.flow, c.stream.socket, clock.Now()
	if until != 0 {
		_ = socket.SetReadDeadline(time.Now().Add(until.Sub(began)))
	}
	defer func() { _ = socket.SetReadDeadline(time.Time{}) }()
	if c.closing() { // After the deadline, which may have replaced that of Close.
		return false, false
	}
	if !f.setListening(true) {
		return false, true
	}
	c.pause()
	err := receive()
	f.setListening(false)
	c.presence.readAt = clock.Now()
	f.quiet += c.presence.readAt.Sub(began)
	if err == nil {
		f.quiet = 0
		return true, true
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return false, true
	}
	c.judgeHangUp(err)
	return false, false
}

// setListening reports that no flight has ended unnoticed.
func (f *flow) setListening(on bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.listening = on && len(f.finished) == 0
	return len(f.finished) == 0
}
