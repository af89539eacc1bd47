package resp

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// Every command that has to wait joins its connection's flow. The flow goes on taking commands while earlier
// ones run, starts each as soon as its shard is free, and sends each reply as soon as its turn has come.
// order.go says which commands may be under way together.
//
// Only the connection's goroutine touches the flow. Requests run beside it as flights: see flight.go.

const (
	maxFlowCommands = 4096
	maxFlowBytes    = 2 << 20
	// maxFlowRows bounds memory, since each row read may be a whole megabyte that waits for its turn to be sent.
	maxFlowRows = 64
	// A server has room for one waiting command for every memoryPerJob of its memory, and for leastServerJobs at least.
	memoryPerJob, leastServerJobs = 24 << 10, 16384
	// maxServerFlights is shared by the deep flows. A flight of reads has a goroutine, and so takes far more memory than its jobs.
	maxServerFlights = 2048
	// freeJobs is how many a connection may have however crowded the server is.
	freeJobs = 8
	// A share of the server's jobs below crowdedFlowJobs is a small one.
	crowdedFlowJobs = 128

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
	mix           mix   // Of the commands since it was last empty.

	quiet    time.Duration // For how long it has listened since the last input.
	ranOut   bool          // A flight has taken nearly all its time.
	farewell farewell

	mu        sync.Mutex
	finished  []*flight
	listening bool          // The connection waits for input, and must be interrupted for news.
	news      chan struct{} // Tells one that does not.
	inputCame atomic.Bool   // Since awaitInput began.
	noteInput func()        // Sets that.
	alarm     alarm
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
		f.tracks, f.news = map[shard.ID]*track{}, make(chan struct{}, 1)
		f.noteInput = func() {
			f.inputCame.Store(true)
			f.wake()
		}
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

// readAheadDelay returns how long a wait for the flow may leave input in the socket. Only a read meets the end of TLS,
// and a gateway's other writes wait for a connection that has left. Otherwise gaveUp sees a hang-up in time.
func (c *conn) readAheadDelay() time.Duration {
	if c.presence.secure || c.seat != nil {
		return unreadTime
	}
	return longGap
}

func (f *flow) wake() {
	select {
	case f.news <- struct{}{}:
	default:
	}
}

// awaitNews waits until a flight may have ended, input have come, or a time be over. Zero sets no limit.
// It reports false, without a wait, if that time is over already.
func (f *flow) awaitNews(until shard.Instant) bool {
	if until != 0 {
		left := until.Sub(clock.Now())
		if left <= 0 {
			return false
		}
		f.wakeBy(until, left)
	}
	<-f.news
	return true
}

// alarm is a flow's one timer. It is left to run out, since most waits end long before their time.
type alarm struct {
	timer *time.Timer
	due   atomic.Int64 // A shard.Instant, or zero once it has rung.
}

// wakeBy sees to it that there is news at a time that is some way off, or earlier.
func (f *flow) wakeBy(until shard.Instant, left time.Duration) {
	a := &f.alarm
	if due := shard.Instant(a.due.Load()); due != 0 && due <= until {
		return
	}
	a.due.Store(int64(until))
	if a.timer != nil {
		a.timer.Reset(left)
		return
	}
	a.timer = time.AfterFunc(left, func() {
		a.due.Store(0)
		f.wake()
	})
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
	f := &c.flow
	f.mu.Lock()
	finished := f.finished
	f.finished = nil
	f.mu.Unlock()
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
		c.midReply = false
		for _, j := range p.jobs { // No budget counts its rows from here on, and the client may be slow.
			j.result = result{}
		}
		c.unanswered, f.farewell.replied = c.unanswered-p.fences, f.farewell.seen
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

// startFlights starts the ready tracks that there is room for, and returns when the first of those that gather will start.
func (c *conn) startFlights(gather bool) (startAt shard.Instant) {
	f, now := &c.flow, clock.Now()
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
		case at > now, f.flights > 0 && c.waitsForFlights(first.job):
		default:
			jobs := c.nextRequest(t, len(t.waiting))
			if !slices.ContainsFunc(jobs, (*job).writes) {
				go c.newFlight(t, jobs).fly()
				continue
			}
			if len(writes) == 0 {
				c.checkPresence()
			}
			writes = append(writes, c.newFlight(t, jobs))
			continue
		}
		left = append(left, t)
	}
	clear(ready[len(left):])
	f.ready = left
	c.startWrites(writes, false)
	return startAt
}

// waitsForFlights reports that a job may not start beside those that are under way.
func (c *conn) waitsForFlights(j *job) bool {
	f := &c.flow
	if j.writes() && c.order == acrossShards || j.rows() > 0 && f.rows >= maxFlowRows {
		return true
	}
	return !j.writes() && f.flights >= maxServerFlights/max(1, int(c.server.deepFlows.Load()))
}

func (c *conn) startWrites(flights []*flight, insist bool) {
	flights = c.claimWrites(flights, insist)
	for _, p := range flights {
		if !p.startPooled(len(flights) > 1) {
			go p.fly()
		}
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
	f := &c.flow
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
	c.borrow(min(c.held.usual*rows, maxSpreadBytes))
	first.borrowed = true
	for _, t := range lacking {
		if t.waiting[0].writes() {
			c.checkPresence()
			c.startWrites(nil, true) // This one may have to wait for a claim that waits for those.
		}
		if c.done {
			return false
		}
		p := c.newFlight(t, c.nextRequest(t, 1))
		if p.lane.held = &c.held; p.writes {
			c.claimWrites([]*flight{p}, true)
		}
		p.run()
		c.finish(p)
	}
	return true
}

// listen waits in receive for input, for the end of a flight, or until a time that is not zero. It reports
// whether input has arrived, and whether more may.
func (c *conn) listen(until shard.Instant, receive func() error) (arrived, more bool) {
	f, socket, began := &c.flow, c.stream.socket, clock.Now()
	if !c.closing() && !c.awaitInput(until) {
		c.presence.readAt = clock.Now()
		f.quiet += c.presence.readAt.Sub(began)
		return false, true
	}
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

// awaitInput is the wait of listen without a read, which spares a system call and an interruption for each
// flight. It reports whether a read should follow. That is so at once for a socket that package poll does not watch.
func (c *conn) awaitInput(until shard.Instant) bool {
	f, s := &c.flow, &c.stream
	f.inputCame.Store(false)
	if len(s.next)+s.backlog.size() > 0 || !link.Notify(s.socket, f.noteInput) {
		return true
	}
	c.pause()
	f.awaitNews(until)
	came := f.inputCame.Load()
	link.Forget(s.socket)
	return came
}

// setListening reports that no flight has ended unnoticed.
func (f *flow) setListening(on bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.listening = on && len(f.finished) == 0
	return len(f.finished) == 0
}

// noteCommit follows how long a write usually takes. A lost update does no harm.
func (s *Server) noteCommit(took time.Duration) {
	const weight = 8
	if usual := s.commitTime.Load(); usual != 0 {
		took = time.Duration(usual + (int64(took)-usual)/weight)
	}
	s.commitTime.Store(int64(took))
}

// runInFlow runs a command that need not hold up those behind it, and reports whether it was one.
func (c *conn) runInFlow(cmd *handler, a args) bool {
	if !c.flow.busy() || c.order == acrossShards {
		return false
	}
	switch cmd.name {
	case "cs.token": // It covers the commands before it.
		a = a.clone()
		c.push(&ticket{reply: func(*output) { cmd.run(c, a) }})
	case "cs.resume": // It binds the commands behind it.
		written := len(c.out.Buf)
		cmd.run(c, a)
		c.deferReplies(written)
	default:
		return false
	}
	return true
}
