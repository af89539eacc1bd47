package resp

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// flight is one request's worth of a track's jobs. It runs beside its connection,
// so it has its own copy of all that a lane refers to.
type flight struct {
	lane   lane
	view   view
	login  login
	held   holdings
	client presence

	conn     *conn // Only for land.
	track    *track
	tasks    []task
	onlyTask [1]task // The memory of tasks, if there is one.
	rows     int
	writes   bool
	began    shard.Instant
	share    share // See startPooled.
	fence    fence // The lane's, when it began.
}

// setback is what a request that took nearly all its time leaves to the commands that have waited for it.
type setback struct {
	end         offset // It concerns the commands before this.
	exhaustedAt shard.Instant
	readOutage  *wire.Refusal
}

// nextRequest returns as many of a track's first jobs as can share a request, up to most.
func (c *conn) nextRequest(t *track, most int) (jobs []*job) {
	first, rows := t.waiting[0], 0
	late, mayMix := first.at < t.setback.end, first.mayGoTogether()
	for i, next := range t.waiting[:min(most, len(t.waiting), shard.MaxBatchKeys)] {
		mayMix = mayMix && next.mayGoTogether()
		if i > 0 && (next.kind != first.kind && !mayMix || rows >= maxFlowRows || late && next.at >= t.setback.end) {
			break
		}
		jobs, rows = append(jobs, next.job), rows+next.rows()
	}
	if n := interleaved(jobs, len(c.flow.tracks) > 1); n > 0 {
		return jobs[:n]
	}
	return jobs[:mergeable(jobs)]
}

// newFlight takes the jobs of nextRequest from their track.
func (c *conn) newFlight(t *track, jobs []*job) *flight {
	f := &c.flow
	c.stamp()
	p := &flight{view: c.view, login: c.login, conn: c, track: t, began: c.view.arrival}
	if troubled := c.laneIn(&p.lane, t.shard); troubled != &p.lane {
		p.lane = *troubled
	}
	l, late := &p.lane, jobs[0].at < t.setback.end
	l.jobs, l.beside = jobs, len(f.tracks) > 1
	for _, j := range jobs {
		p.rows += j.rows()
	}
	p.tasks = append(p.onlyTask[:0], t.waiting[:len(jobs)]...)
	clear(t.waiting[:len(jobs)])
	t.waiting = t.waiting[len(jobs):]
	if c.order == acrossShards {
		c.placeInOrder(p)
	}
	t.flight, t.lacking, f.flights, f.rows = p, false, f.flights+1, f.rows+p.rows

	p.held.answers.of, p.held.usual, p.held.known = &c.server.leases, c.held.usual, c.held.known
	p.held.free = max(0, c.held.free-f.answerBytes) / (len(f.tracks) + 1)
	p.client.copyOf(&c.presence)
	l.view, l.held, l.login, l.client, l.readOutage, p.fence = &p.view, &p.held, &p.login, &p.client, nil, l.fence
	if late {
		l.exhaustedAt, l.readOutage, p.client.lateEnd = t.setback.exhaustedAt, t.setback.readOutage, max(t.setback.end, p.client.lateEnd)
	}
	if p.writes = slices.ContainsFunc(jobs, (*job).writes); p.writes {
		l.urgent = c.order == acrossShards && len(c.stream.unread())+c.stream.backlog.size() > 0
	}
	if p.writes && c.seat != nil {
		l.seat = c.seat
		for _, j := range l.jobs {
			l.claim.tags = appendTags(l.claim.tags, j)
		}
		slices.Sort(l.claim.tags)
		l.claim.tags = slices.Compact(l.claim.tags)
	}
	return p
}

// copyOf takes what a lane asks of a connection's presence.
func (p *presence) copyOf(c *presence) {
	p.socket, p.pauses, p.movedAt, p.checkedTo = c.socket, c.pauses, c.movedAt, c.checkedTo
	p.owedSince, p.excused, p.lateEnd = c.owedSince, c.excused, c.lateEnd
	p.hungUp, p.timedOut, p.overdue = c.hungUp, c.timedOut, c.overdue
	p.secure, p.unclear, p.heardAt, p.cameAt, p.yieldsAt = c.secure, c.unclear, c.heardAt, c.cameAt, c.yieldsAt
	p.killed.Store(c.killed.Load())
}

func (p *flight) run() {
	p.lane.run()
	p.lane.releaseTags()
}

// fly runs on a goroutine of its own.
func (p *flight) fly() {
	p.run()
	p.land()
}

// land tells the connection that the flight has ended.
func (p *flight) land() { p.conn.flow.addFinished(p) }

// finish takes in a flight that has ended.
func (c *conn) finish(p *flight) {
	f, t := &c.flow, p.track
	if p.client.timedOut {
		c.giveUp()
	}
	c.presence.yieldsAt = max(c.presence.yieldsAt, p.client.yieldsAt)
	t.flight, f.flights, f.rows = nil, f.flights-1, f.rows-p.rows
	ran := p.tasks
	if i := slices.IndexFunc(ran, func(t task) bool { return t.result.refusal == errNoRoom }); i >= 0 {
		f.putBack(t, ran[i:]) // Earlier reads may have been put back meanwhile.
		ran, t.lacking = ran[:i], true
	}
	for _, task := range ran {
		task.of.take(task.job)
		c.seat.queue(task.job, -1)
	}
	if held := p.lane.held; held.known {
		c.held.usual, c.held.known = held.usual, true
	}
	switch {
	case len(ran) == 0:
		p.held.answers.release()
	case p.held.answers.bytes > 0:
		ran[len(ran)-1].of.leased += p.held.answers.bytes
	default:
		ran[len(ran)-1].of.unleased += p.held.read
		f.answerBytes += p.held.read
	}
	c.keepTroubles(p, ran)
	switch {
	case len(t.waiting) == 0:
		delete(f.tracks, t.shard)
	case !t.lacking:
		f.ready = append(f.ready, t)
	}
}

// take notes that one of the command's jobs has run.
func (p *ticket) take(j *job) {
	p.open--
	for i := range j.result.rows {
		p.valueBytes += len(j.result.rows[i].Value)
	}
	if len(p.jobs) > 1 && p.valueBytes > maxSpreadBytes {
		j.result = result{refusal: errSpreadTooLarge}
	}
}

// keepTroubles passes on what a flight's lane has learnt, to the shard's next lane.
func (c *conn) keepTroubles(p *flight, ran []task) {
	own := &p.lane
	c.flow.ranOut = c.flow.ranOut || p.client.lateEnd == endless
	if p.client.lateEnd == endless || own.readOutage != nil && len(ran) > 0 && ran[0].at >= p.track.setback.end {
		p.track.setback = setback{c.stream.received, own.exhaustedAt, own.readOutage}
	}
	if !p.writes {
		return
	}
	fenced := own.fence != p.fence && len(ran) > 0
	if !fenced && len(ran) > 0 && ran[0].result.refusal == nil {
		c.server.noteCommit(clock.Now().Sub(p.began))
	}
	troubled := fenced || own.doubted || len(own.doubts) > 0
	if !troubled && c.troubles.none() {
		return
	}
	next := c.lane(own.shard)
	next.doubts, next.doubted = own.doubts, own.doubted
	if fenced {
		next.fence = own.fence
		ran[len(ran)-1].of.fences++
		c.unanswered++ // The fence stays open until that reply leaves.
	}
	c.remember(next)
}
