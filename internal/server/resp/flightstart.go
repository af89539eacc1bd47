package resp

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file decides when a flow's waiting jobs start as flights.

const (
	// maxServerFlights is shared by the deep flows. A flight of reads has a goroutine, and so takes far more memory than its jobs.
	maxServerFlights = 2048

	// A shard's writes that miss a request wait for its commit. So where that takes long, or more input is
	// at hand, writes start once the client has been quiet for a fiftieth of a commit, or after a tenth of one.
	quietShare, gatherShare = 50, 10
	leastQuiet, mostQuiet   = time.Millisecond, 5 * time.Millisecond
	slowCommit              = 20 * leastQuiet
)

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

// noteCommit follows how long a write usually takes. A lost update does no harm.
func (s *Server) noteCommit(took time.Duration) {
	const weight = 8
	if usual := s.commitTime.Load(); usual != 0 {
		took = time.Duration(usual + (int64(took)-usual)/weight)
	}
	s.commitTime.Store(int64(took))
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
