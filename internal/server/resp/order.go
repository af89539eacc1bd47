package resp

import (
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file keeps a connection's commands in order. A shard's jobs always run one request after another. To keep
// the order across shards too, a flow holds only commands of one shard, or only quick reads, or only linearizable reads.
// Reads of several shards run side by side, and one that turns out to be out of order is made again.
// For linearizable ones, readorder.go decides that.

// order says how far a connection's commands take effect as they were sent.
type order uint8

const (
	acrossShards order = iota
	withinShards
)

// troubles is what a connection remembers of requests that ran out of attempts.
type troubles struct {
	lanes    map[shard.ID]*lane // Those with a doubt, a fence or an outage.
	fence    fence              // For all shards.
	unsealed bool               // Some fence is endless.
	// blocker is the lane whose write ended UNKNOWN. Until that is settled,
	// no write to another shard may pass it, even from beyond the fence.
	blocker *lane
}

func (t *troubles) none() bool { return len(t.lanes) == 0 && t.fence.end == 0 && t.blocker == nil }

// csOrder is CS.ORDER (ALL | SHARD). SHARD lets a pipeline's shards go side by side, which took one
// connection from about 1,900 unrelated writes a second to 300,000. It is off for a standalone connection
// because Redis programs rely on the order across keys. Turn it on for bulk loads, and for a connection
// that unrelated callers share. See journal/pipeline-order.md.
func (c *conn) csOrder(a args) {
	switch {
	case is(a[1], "all"):
		c.order = acrossShards
	case is(a[1], "shard"):
		c.order, c.troubles.blocker = withinShards, nil
	default:
		c.out.refusal(invalid("the order must be ALL or SHARD"))
		return
	}
	c.out.OK()
}

// lane returns a shard's lane, without jobs. Pass it to remember once it has run.
func (c *conn) lane(id shard.ID) *lane {
	return c.laneIn(new(lane), id)
}

// laneIn is lane, and makes a new one in the room given.
func (c *conn) laneIn(room *lane, id shard.ID) *lane {
	l := c.troubles.lanes[id]
	if l == nil {
		l = room
		*l = lane{backend: c.server.backend, ctx: c.server.ctx, view: &c.view, held: &c.held, login: &c.login, client: &c.presence, shard: id}
	}
	l.jobs, l.urgent, l.beside, l.exhaustedAt, l.blocker = nil, false, false, 0, c.troubles.blocker
	l.review, l.modest = nil, c.login.rights.IsModest()
	if c.troubles.fence.end > l.fence.end {
		l.fence = c.troubles.fence
	}
	return l
}

func (c *conn) remember(l *lane) {
	t := &c.troubles
	if l.fence.end == endless {
		if t.unsealed = true; c.order == acrossShards {
			t.fence = l.fence
		}
	}
	switch {
	case len(l.doubts) == 0 && l.fence.end <= t.fence.end && l.readOutage == nil:
		delete(t.lanes, l.shard)
	case t.lanes == nil:
		t.lanes = map[shard.ID]*lane{l.shard: l}
	default:
		t.lanes[l.shard] = l
	}
	if l.doubted && c.order == acrossShards {
		t.blocker = l
	} else if t.blocker != nil && len(t.blocker.doubts) == 0 {
		t.blocker = nil
	}
	l.jobs, l.doubted = nil, false
}

// endBatch forgets the troubles that bind no later command. It comes before the last
// replies are sent, so whatever has arrived by then did not wait for them.
func (c *conn) endBatch() {
	t := &c.troubles
	if !t.fence.covers(c.commandAt) {
		t.fence = fence{}
	}
	for _, l := range t.lanes {
		if l.readOutage = nil; !l.fence.covers(c.commandAt) {
			l.fence = fence{}
		}
		c.remember(l)
	}
}

// mix describes the jobs that have joined a flow.
type mix struct {
	any   bool
	shard shard.ID // The first one's.

	spread         bool // They are of several shards.
	writes, strict bool // Some job does, or is.
	varied         bool // Some job is not a linearizable read.
	forwards       bool // Some job may publish to any shard.
}

func (m mix) with(j *job) mix {
	if !m.any {
		m.any, m.shard = true, j.shard
	}
	m.spread = m.spread || j.shard != m.shard
	m.writes = m.writes || j.writes()
	m.strict = m.strict || j.strict()
	m.varied = m.varied || !j.linearizable
	m.forwards = m.forwards || j.mayForward()
	return m
}

// awaitOrder returns once a job may join the flow without passing a command of another shard.
func (c *conn) awaitOrder(j *job) {
	m := c.flow.mix.with(j)
	ordered := m.spread && m.varied && m.strict
	cameLate := !m.varied && c.shared.precedes(c.commandAt)
	if ordered || cameLate {
		c.settle()
	}
	if cameLate || c.flow.mix.with(j).varied {
		c.shared.end()
	}
}

// placeInOrder notes what takeInOrder must know of a flight that is about to start.
func (c *conn) placeInOrder(p *flight) {
	f := &c.flow
	for i, task := range p.tasks {
		task.of.early = f.queue[i] != task.of || i > 0 && p.tasks[i-1].of.early
	}
	if f.mix.varied {
		return
	}
	if !c.shared.admits(p.lane.shard) {
		c.beginSharedRead(f.mix.spread || len(c.stream.unread()) > 0)
	}
	c.shared.bind(&p.lane, &p.view)
	for _, task := range p.tasks {
		task.of.round = c.shared.at
	}
}

// takeInOrder reports that the flow's first command, which has run, could have got its answer after all earlier ones.
// A refusal shows nothing, so it needs no place in the order.
func (c *conn) takeInOrder(p *ticket) bool {
	if len(p.jobs) != 1 || p.jobs[0].result.refusal != nil {
		return true
	}
	j, m := p.jobs[0], c.flow.mix
	if !m.varied {
		return p.round == c.shared.at && c.shared.take(j.shard, j.recent)
	}
	return !m.spread || !p.early || j.result.position >= c.server.backend.session.After(j.shard)
}

// readAgainInOrder follows a first command that was out of order. That one is read again, and so are those behind
// it which would fail in the same way: the next ones of its shard, or all of a round that is over,
// each with the later ones of its shard.
func (c *conn) readAgainInOrder() {
	f := &c.flow
	id := f.queue[0].jobs[0].shard
	if !f.mix.varied && !c.shared.admits(id) {
		c.beginSharedRead(true)
	}
	again := map[shard.ID][]task{}
	for _, p := range f.queue {
		if len(p.jobs) == 0 {
			continue
		}
		j := p.jobs[0]
		if f.mix.varied && (j.shard != id || p.open > 0) {
			break
		}
		if again[j.shard] != nil { // Its answer would be older than that of the read before it, even if it has yet to come.
			p.round = 0
		}
		if p.open == 0 && (f.mix.varied || p.round != c.shared.at) {
			again[j.shard] = append(again[j.shard], task{j, p})
			j.result, p.open, p.valueBytes = result{}, 1, 0
		}
	}
	for _, p := range f.queue { // The tracks become ready in the order of their replies.
		if len(p.jobs) > 0 && again[p.jobs[0].shard] != nil {
			id := p.jobs[0].shard
			f.putBack(f.trackOf(id), again[id])
			delete(again, id)
		}
	}
}

// runLanes runs the jobs of each shard in order, and the shards side by side. The flow must be empty.
func (c *conn) runLanes(jobs []*job, run func(*lane)) {
	c.pause()
	var lanes []*lane
	byShard := map[shard.ID]*lane{}
	for _, j := range jobs {
		l := byShard[j.shard]
		if l == nil {
			l = c.lane(j.shard)
			byShard[j.shard], lanes = l, append(lanes, l)
		}
		l.jobs = append(l.jobs, j)
	}
	c.await(func() {
		var others sync.WaitGroup
		for i, l := range lanes {
			if i == len(lanes)-1 {
				run(l)
			} else {
				others.Go(func() { run(l) })
			}
		}
		others.Wait()
	})
	for _, l := range lanes {
		c.remember(l)
	}
}
