package resp

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A flow listens while its writes are under way, so it sees a hang-up when it comes. The writes that
// have not started then never do. Those in flight are orphans, which cannot be called back. So the
// server's later writes to their shards wait until they have committed or been barred.

var errOrphanUnsettled = wire.Refuse(wire.Unavailable, "not attempted, because a write to this shard that its client has given up could not be settled")

func interrupted(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }

// judgeHangUp follows the end of a flow's input. A client that closes only its sending half, and
// still means its commands, does so right after them.
func (c *conn) judgeHangUp(err error) {
	if f := c.flow; !errors.Is(err, io.EOF) || f.quiet > quietTime || clock.Now().Sub(f.queue[0].arrival) > slowPipeline {
		c.giveUp()
	}
}

// checkPresence comes before a flow's writes start.
func (c *conn) checkPresence() {
	if c.presence.needsProbe() {
		c.probe()
	}
	if c.presence.look(); c.done || c.presence.left || c.gaveUp(c.flow.queue[0].jobs[0].at) {
		c.giveUp()
	}
}

// giveUp stops the writes of a flow whose client waits no more.
func (c *conn) giveUp() {
	c.fenceAll(fence{refusal: errHungUp, end: endless})
	if c.presence.left {
		return
	}
	c.presence.left = true
	for _, t := range c.flow.tracks {
		if p := t.flight; p != nil && p.writes {
			p.client.mu.Lock()
			p.client.hungUp, p.client.timedOut = true, true
			p.client.mu.Unlock()
			c.server.adopt(p)
		}
	}
}

// orphans holds, for each shard that has any, a channel that is closed once all of them are settled.
type orphans struct {
	count atomic.Int32 // Spares writes the lock while there are none.

	mu      sync.Mutex
	settled map[shard.ID]chan struct{}
}

// adopt settles a flight that is under way. If that fails, its attempts have passed their deadline (W4).
func (s *Server) adopt(p *flight) {
	b, id, settled := s.backend, p.track.shard, make(chan struct{})
	o := &b.orphans
	o.mu.Lock()
	defer o.mu.Unlock()
	earlier := o.settled[id]
	o.settled[id] = settled
	o.count.Add(1)
	go func() {
		<-p.ended
		ctx, cancel := context.WithTimeout(s.ctx, b.timeout)
		defer cancel()
		_ = (&lane{backend: b, shard: id, doubts: p.lane.doubts}).removeDoubts(ctx)
		if earlier != nil {
			<-earlier
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.count.Add(-1); o.settled[id] == settled {
			delete(o.settled, id)
		}
		close(settled)
	}()
}

// outlastOrphans comes before a write, and reports whether the shard's orphans are settled. A lane
// whose client has left may be one of them, and writes nothing anyway.
func (l *lane) outlastOrphans(ctx context.Context) bool {
	o := &l.orphans
	if o.count.Load() == 0 {
		return true
	}
	o.mu.Lock()
	settled := o.settled[l.shard]
	o.mu.Unlock()
	if settled == nil {
		return true
	}
	if !l.waits() {
		return false
	}
	select {
	case <-settled:
		return true
	case <-ctx.Done():
		return false
	}
}
