package resp

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// Every command that has to wait joins its connection's flow. The flow goes on taking commands while earlier
// ones run, starts each as soon as its shard is free, and sends each reply as soon as its turn has come.
// order.go says which commands may be under way together.
//
// Only the connection's goroutine touches the flow. Requests run beside it as flights: see flightstart.go and flight.go.
// Meanwhile the connection listens for more input: see listen.go.

const (
	maxFlowCommands = 4096
	maxFlowBytes    = 2 << 20
	// maxFlowRows bounds memory, since each row read may be a whole megabyte that waits for its turn to be sent.
	maxFlowRows = 64
	// A server has room for one waiting command for every memoryPerJob of its memory, and for leastServerJobs at least.
	memoryPerJob, leastServerJobs = 24 << 10, 16384
	// freeJobs is how many a connection may have however crowded the server is.
	freeJobs = 8
	// A share of the server's jobs below crowdedFlowJobs is a small one.
	crowdedFlowJobs = 128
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
	mix           mix   // Of the commands since it was last empty.

	quiet    time.Duration // For how long it has listened since the last input.
	ranOut   bool          // A flight has taken nearly all its time.
	farewell farewell

	wakeups
}

// ticket is one command of a flow.
type ticket struct {
	jobs    []*job  // One for each of its shards.
	onlyJob [1]*job // The memory of jobs, if there is one.
	open    int     // Those that have yet to run.
	reply   func(*output)
	arrival shard.Instant

	laterPart bool // It goes on with a command that runs in parts.

	commandBytes int
	valueBytes   int // That its jobs have read.
	// A flight leaves its memory with its last command, as a lease or as a part of flow.answerBytes.
	leased, unleased int
	borrowed         bool // Its answers have the connection's loan.
	fences           int  // That its writes have raised.

	tracked bool          // The client may cache what it reads.
	early   bool          // It is a read that started before all earlier commands had ended.
	round   shard.Instant // That of the sharedRead by which it was read, or zero if none can use its answer.
}

// answer writes the reply of a command whose jobs have run.
func (p *ticket) answer(o *output) {
	if p.reply != nil {
		p.reply(o)
	} else {
		p.jobs[0].step.answer(o, &p.jobs[0].result)
	}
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
	first   [1]task // The memory of waiting, until there are more.
	flight  *flight
	lacking bool // Its first job must wait until it is next to be answered, and then have a loan.
	setback setback
}

func (f *flow) busy() bool { return len(f.queue) > 0 }

// enqueue starts a command that has one job.
func (c *conn) enqueue(j *job) {
	if c.order == acrossShards {
		c.awaitOrder(j)
	} else {
		c.awaitMessages(j)
	}
	p := &ticket{onlyJob: [1]*job{j}}
	p.jobs = p.onlyJob[:]
	c.push(p)
}

// replyInTurn answers the present command, which has taken effect, once the earlier ones have been answered.
func (c *conn) replyInTurn(reply func(*output)) {
	if c.flow.busy() {
		c.push(&ticket{reply: reply})
	} else {
		reply(&c.out)
	}
}

// deferReplies moves the end of the output, from a place on, behind the commands of a busy flow.
func (c *conn) deferReplies(from int) {
	replies := slices.Clone(c.out.Buf[from:])
	c.out.Buf = c.out.Buf[:from]
	c.flow.answerBytes += len(replies)
	c.push(&ticket{reply: func(o *output) { o.Ready(replies) }, unleased: len(replies)})
}

// push adds the present command to the flow, and returns once there is room for another.
func (c *conn) push(p *ticket) {
	if !c.spendQuota(p) {
		return
	}
	f := &c.flow
	if f.tracks == nil {
		f.tracks = map[shard.ID]*track{}
		f.prepare()
	}
	if !f.busy() {
		f.quiet = 0
	}
	if c.tracker != nil {
		c.beginTracked(p)
	}
	p.open, p.arrival, p.commandBytes = len(p.jobs), c.view.arrival, c.commandBytes
	for _, j := range p.jobs {
		t := f.trackOf(j.shard)
		if j.transaction != nil {
			p.commandBytes += j.transaction.retained
		}
		j.at, t.waiting = c.commandAt, append(t.waiting, task{j, p})
		f.mix = f.mix.with(j)
		c.noteJob(j)
		c.seat.queue(j, 1)
	}
	f.queue, f.commandBytes = append(f.queue, p), f.commandBytes+p.commandBytes
	if !c.flowHasRoom(1) {
		c.awaitRoom()
	}
}

// awaitRoom lets half of a full flow end, since otherwise each request would carry one command. Each such wait also costs a
// packet and a look at the client. So a flow with a small share lets nearly all of it end, while the others keep the server busy.
func (c *conn) awaitRoom() {
	parts := 2
	if c.server.jobsPerFlow() < crowdedFlowJobs {
		parts = 8
	}
	c.runFlowUntil(func() bool { return c.flowHasRoom(parts) })
}

// trackOf returns a shard's track. A new one is ready, so the caller must give it a job.
func (f *flow) trackOf(id shard.ID) *track {
	t := f.tracks[id]
	if t == nil {
		t = &track{shard: id}
		t.waiting = t.first[:0]
		f.tracks[id], f.ready = t, append(f.ready, t)
	}
	return t
}

// putBack has a track run some jobs again, each in the place in which it was sent.
func (f *flow) putBack(t *track, tasks []task) {
	t.waiting = slices.Concat(tasks, t.waiting)
	slices.SortStableFunc(t.waiting, func(a, b task) int { return cmp.Compare(a.at, b.at) })
	if t.lacking {
		t.lacking, f.ready = false, append(f.ready, t)
	}
}

// flowHasRoom reports that the flow is within this part of its limits. The deep ones share
// the server's jobs evenly, so a client that takes no replies keeps nothing from the others.
func (c *conn) flowHasRoom(parts int) bool {
	f, s := &c.flow, c.server
	if deep := len(f.queue) >= freeJobs; deep && !f.deep {
		f.deep = true
		s.deepFlows.Add(1)
	}
	if f.deep && parts*len(f.queue) >= s.jobsPerFlow() {
		return false
	}
	return f.commandBytes <= c.held.free || parts*f.commandBytes <= maxFlowBytes && f.commands.raiseTo(f.commandBytes)
}

// jobsPerFlow returns the share of the server's jobs that each deep flow may have.
func (s *Server) jobsPerFlow() int {
	return min(max(s.mostJobs/max(1, int(s.deepFlows.Load())), freeJobs), maxFlowCommands)
}

// settle finishes the flow's commands, and writes their replies.
func (c *conn) settle() {
	if c.flow.busy() {
		c.runFlowUntil(func() bool { return false })
		c.stamp()
	}
}

// runFlowUntil starts no further command, and returns once the flow is empty or enough is true.
// An ordered pipeline waits here after every few commands, so a short wait leaves the socket alone.
// A longer one sends the replies that are finished, and reads ahead for a hang-up.
func (c *conn) runFlowUntil(enough func() bool) {
	f, s, more := &c.flow, &c.stream, true
	readFrom := clock.Now().Add(c.readAheadDelay())
	var chunk []byte
	f.ranOut = false
	for {
		c.advance(false)
		if !f.busy() || enough() {
			c.noteLateInput()
			return
		}
		c.pause()
		if len(c.out.Buf) > 0 && c.subscriber == nil && f.awaitNews(min(c.sentAt.Add(replyDelay), readFrom)) {
			continue
		}
		c.sendReplies()
		lent := c.lendFloor()
		switch {
		case f.awaitNews(readFrom):
		case more && !c.done && !f.farewell.seen && s.backlog.size() < afterGap.bytes && s.hasBacklogRoom():
			chunk = slices.Grow(chunk[:0], spoolChunkBytes)[:spoolChunkBytes]
			_, more = c.listen(0, func() error { return s.readAhead(chunk) })
		default:
			<-f.news
		}
		c.retakeFloor(lent)
	}
}

// keepFlowing follows a batch, and runs further batches until the flow is empty or it can take no more input.
func (c *conn) keepFlowing() {
	for f := &c.flow; f.busy() && c.held.loan.bytes == 0; {
		startAt := c.advance(true)
		if !f.busy() {
			return
		}
		c.sendReplies()
		if c.stopTiming(); c.done || !c.inputFits() {
			return
		}
		lent := c.lendFloor()
		arrived, more := c.listen(startAt, c.receive)
		c.retakeFloor(lent)
		switch {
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

// advance takes in the flights that have ended, writes the replies that are due, and starts what can
// start. With gather, writes may wait for company, and it returns until when. Otherwise it returns zero.
//
// Invariant: afterwards a busy flow has a flight, or writes that wait.
func (c *conn) advance(gather bool) (startAt shard.Instant) {
	finished := c.flow.takeFinished()
	for _, p := range finished {
		prefetch.Object(p)
	}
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
	f := &c.flow
	for f.busy() && f.queue[0].open == 0 && !c.done {
		if c.order == acrossShards && !c.takeInOrder(f.queue[0]) {
			c.readAgainInOrder()
			return
		}
		p := c.pop()
		if c.tracker != nil {
			c.endTracked(p)
		}
		c.midReply = true
		p.answer(&c.out)
		for _, j := range p.jobs { // No budget counts its rows from here on, and the client may be slow.
			j.result = result{}
		}
		c.unanswered, f.farewell.replied = c.unanswered-p.fences, f.farewell.seen
		c.endReply()
		if c.flushIfFull(); p.leased > 0 || p.borrowed {
			c.unload()
		}
	}
}

// pop takes the first command out of the flow. Its answers' lease passes to the connection.
func (c *conn) pop() *ticket {
	f := &c.flow
	p := f.queue[0]
	f.queue[0], f.queue = nil, f.queue[1:]
	f.commandBytes, f.answerBytes = f.commandBytes-p.commandBytes, f.answerBytes-p.unleased
	if c.held.answers.bytes += p.leased; f.commandBytes <= c.held.free {
		f.commands.release()
	}
	if f.busy() {
		return p
	}
	f.mix = mix{}
	if f.deep {
		f.deep = false
		c.server.deepFlows.Add(-1)
	}
	return p
}

// dropFlow empties the flow of a connection that has ended, once nothing is in flight.
func (c *conn) dropFlow() {
	f := &c.flow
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

// runInFlow runs a command that need not hold up those behind it, and reports whether it was one.
func (c *conn) runInFlow(cmd *handler, a args) bool {
	if !c.flow.busy() || c.order == acrossShards {
		return false
	}
	switch cmd.name {
	case "cs.token": // It covers the commands before it.
		only := c.shardsOf(a[1:]) // A SELECT behind it does not wait for the flow.
		c.push(&ticket{reply: func(*output) { c.replyToken(only) }})
	case "cs.resume": // It binds the commands behind it.
		written := len(c.out.Buf)
		cmd.run(c, a)
		c.deferReplies(written)
	default:
		return false
	}
	return true
}
