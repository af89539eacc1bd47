package resp

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A flow listens whenever it waits, so it sees a hang-up when it comes. If its client has given up, the
// writes that have not started never do. But one in flight cannot be called back, and a client that gave up
// quickly looks like one that has only closed its sending half, until a reply draws a reset. So after any
// hang-up the flow's writes are orphans: the server's later writes to their shards wait until they have
// committed or been barred, or until the client has shown that it still listens.

var errOrphanUnsettled = wire.Refuse(wire.Unavailable, "not attempted, because a write to this shard that its client has given up could not be settled")

// farewell is what a flow knows of the end of its input.
type farewell struct {
	seen    bool
	replied bool // It has written a reply since.
	listens bool // That drew no reset.
}

// judgeHangUp follows the end of a flow's input. A client that closes only its sending half, and
// still means its commands, does so right after them.
func (c *conn) judgeHangUp(err error) {
	switch f := c.flow; {
	case !errors.Is(err, io.EOF):
		c.giveUp()
	case f.farewell.seen:
	case f.quiet > quietTime || clock.Now().Sub(f.queue[0].arrival) > slowPipeline:
		c.giveUp()
	default:
		c.orphanWrites()
	}
}

// checkPresence comes before a flow's writes start.
func (c *conn) checkPresence() {
	if c.presence.needsProbe() {
		c.probe()
	}
	if c.presence.look(); c.done || c.presence.left || c.gaveUp(c.flow.queue[0].jobs[0].at) || c.presence.hungUp && c.closedWholly() {
		c.giveUp()
	}
}

// closedWholly follows a hang-up, and reports that the client is known to read no more either.
func (c *conn) closedWholly() bool {
	f, p := c.flow, &c.presence
	caller, _ := p.ask()
	switch end := &f.farewell; {
	case end.listens:
	case end.replied || len(c.out.buf) > 0:
		c.flush()
		time.Sleep(hangUpWait(caller, 0))
		if _, quit := p.ask(); quit {
			return true
		}
		end.seen, end.listens = true, true
		for _, t := range f.tracks {
			c.server.releaseOrphans(t, nil)
		}
	case end.seen:
	case p.answered && caller.Silent > quietTime && caller.Unanswered >= caller.Silent:
		return true // The gateway has been too slow to see when it came. A script would have had no reply before.
	default:
		c.orphanWrites()
	}
	return false
}

// giveUp stops the writes of a flow whose client waits no more.
func (c *conn) giveUp() {
	c.fenceAll(fence{refusal: errHungUp, end: endless})
	if c.presence.left {
		return
	}
	c.presence.left = true
	c.orphanWrites()
	for _, t := range c.flow.tracks {
		if p := t.flight; p != nil {
			p.client.mu.Lock()
			p.client.hungUp, p.client.timedOut = true, true
			p.client.mu.Unlock()
		}
	}
}

// orphans holds, for each shard that has any, a channel that is closed once all of them are settled.
type orphans struct {
	count atomic.Int32 // Spares writes the lock while there are none.

	mu      sync.Mutex
	settled map[shard.ID]chan struct{}
}

// orphanage is a track's place among its shard's orphans. It changes under their lock.
type orphanage struct {
	earlier, settled chan struct{} // The second is nil if the track has no orphans.
	end              offset        // They are the commands before this.
}

// orphanWrites makes orphans of the writes that a flow has yet to finish.
func (c *conn) orphanWrites() {
	o := &c.server.backend.orphans
	o.mu.Lock()
	defer o.mu.Unlock()
	c.flow.farewell.seen = true
	for id, t := range c.flow.tracks {
		writes := t.flight != nil && t.flight.writes || slices.ContainsFunc(t.waiting, task.writes)
		if writes && t.orphans.settled == nil {
			t.orphans = orphanage{earlier: o.settled[id], settled: make(chan struct{}), end: c.stream.cursor()}
			o.settled[id] = t.orphans.settled
			o.count.Add(1)
		}
	}
}

// releaseOrphans lets later writes go on, once those of a track's orphans are barred that may yet
// commit. If that fails, their attempts have passed their deadline (W3).
func (s *Server) releaseOrphans(t *track, doubts []shard.RequestID) {
	b, own := s.backend, t.orphans
	if own.settled == nil {
		return
	}
	o := &b.orphans
	o.mu.Lock()
	defer o.mu.Unlock()
	t.orphans = orphanage{}
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, b.timeout)
		defer cancel()
		_ = (&lane{backend: b, shard: t.shard, doubts: doubts}).removeDoubts(ctx)
		if own.earlier != nil {
			<-own.earlier
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.count.Add(-1); o.settled[t.shard] == own.settled {
			delete(o.settled, t.shard)
		}
		close(own.settled)
	}()
}

// outlastOrphans comes before a write, and reports whether the orphans ahead of it in its shard are settled.
func (l *lane) outlastOrphans(ctx context.Context) bool {
	o := &l.orphans
	if o.count.Load() == 0 {
		return true
	}
	o.mu.Lock()
	settled := o.settled[l.shard]
	if l.track != nil && l.track.orphans.settled != nil {
		settled = l.track.orphans.earlier
	}
	o.mu.Unlock()
	if settled == nil {
		return true
	}
	select {
	case <-settled:
		return true
	case <-ctx.Done():
		return false
	}
}
