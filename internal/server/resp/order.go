package resp

import (
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file keeps a connection's commands in order from one lane and one window to the next.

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
	l := c.troubles.lanes[id]
	if l == nil {
		l = &lane{backend: c.server.backend, ctx: c.server.ctx, view: &c.view, held: &c.held, login: &c.login, client: &c.presence, shard: id}
	}
	l.jobs, l.urgent, l.beside, l.exhaustedAt, l.blocker = nil, false, false, 0, c.troubles.blocker
	l.review, l.ended, l.until = nil, (*job).conclude, 0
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

// runLane runs jobs of one shard.
func (c *conn) runLane(jobs []*job, urgent bool) {
	c.pause()
	l := c.lane(jobs[0].shard)
	l.urgent = urgent
	if l.jobs = jobs; slices.ContainsFunc(jobs, isOnlyReply) {
		l.jobs = slices.DeleteFunc(slices.Clone(jobs), isOnlyReply)
	}
	c.await(l.run)
	c.remember(l)
}

func isOnlyReply(j *job) bool { return j.kind == onlyReply }

// runLanes runs the jobs of each shard in order, and the shards side by side.
func (c *conn) runLanes(jobs []*job, run func(*lane)) {
	c.pause()
	var lanes []*lane // In the order of their first replies.
	byShard := map[shard.ID]*lane{}
	for _, j := range jobs {
		if isOnlyReply(j) {
			continue
		}
		l := byShard[j.shard]
		if l == nil {
			l = c.lane(j.shard)
			byShard[j.shard], lanes, l.beside = l, append(lanes, l), true
		}
		j.progress.Store(pending)
		l.jobs = append(l.jobs, j)
	}
	c.await(func() { runSideBySide(lanes, run) })
	for _, l := range lanes {
		c.remember(l)
	}
}

func runSideBySide(lanes []*lane, run func(*lane)) {
	var others sync.WaitGroup
	var pooled []*lane
	for i, l := range lanes {
		switch {
		case l.startPooled():
			pooled = append(pooled, l)
		case i == len(lanes)-1 && len(pooled) == 0: // This goroutine has no other lane to finish.
			run(l)
		default:
			others.Go(func() { run(l) })
		}
	}
	for _, l := range pooled {
		if !l.finishPooled() {
			others.Go(func() { run(l) })
		}
	}
	others.Wait()
}

// readSideBySide runs the quick reads of several shards, and then repeats those that are out of order.
func (c *conn) readSideBySide(jobs []*job) {
	until, inOrder := clock.Now().Add(maxProvisionalTime), c.inOrder
	c.courier.stands = inOrder
	c.runLanes(jobs, func(l *lane) {
		l.ended, l.until = (*job).propose, until
		l.run()
	})
	c.courier.stands = nil
	for len(jobs) > 0 && jobs[0].result.refusal != errNoRoom {
		j, n := jobs[0], 1
		if !j.settled(inOrder) {
			for n < len(jobs) && jobs[n].shard == j.shard {
				n++
			}
			c.runLane(jobs[:n], false)
		}
		jobs = jobs[n:]
	}
}

// inOrder reports that the session, after all earlier answers, asks for no later position
// than a read has: one that started only then could have got the same answer.
func (c *conn) inOrder(j *job) bool {
	return j.result.refusal != nil || j.result.position >= c.server.backend.session.After(j.shard)
}
