package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// sightings is what the protocol has published of other hosts' answers (R6).
type sightings struct {
	last     atomic.Pointer[freshness.Sighting] // Nil before the first step.
	wanted   atomic.Int64                       // When a read last asked for one.
	sharedAt atomic.Int64                       // When a read last found that another had asked.
	changed  bell
	timed    atomic.Bool // A timer will ring changed. The reads that wait share it, since one for each cost as much as their lookups.
}

// awaitChange returns when a signal of changed fires, which is within sightingLook.
func (s *sightings) awaitChange(changed *signal) {
	if s.timed.CompareAndSwap(false, true) {
		time.AfterFunc(sightingLook, func() {
			s.timed.Store(false)
			s.changed.ring()
		})
	}
	<-changed.fired
}

// publish runs after each step.
func (s *sightings) publish(sighting freshness.Sighting) {
	if last := s.last.Load(); last != nil && *last == sighting {
		return
	}
	s.last.Store(new(sighting))
	s.changed.ring()
}

func (s *sightings) asked() shard.Instant {
	if last := s.last.Load(); last != nil {
		return last.Asked
	}
	return 0
}

// AwaitSighting waits briefly until another host has answered a ping sent after an arrival,
// and reports whether one has. The reads that one answer leaves waiting share the next ping.
func (r *reads) AwaitSighting(ctx context.Context, arrival shard.Instant) bool {
	s := &r.node.engine.sightings
	for began := shard.Instant(0); s.asked() < arrival; {
		changed, now := s.changed.next(), clock.Now()
		if began == 0 {
			began = now
		}
		asked, open := s.asked(), shard.Instant(s.wanted.Load())
		switch {
		case asked >= arrival:
			return true
		case now.Sub(began) >= sightingWait || ctx.Err() != nil:
			return false
		case open <= asked && s.wanted.CompareAndSwap(int64(open), int64(now)):
			if now.Sub(shard.Instant(s.sharedAt.Load())) < sightingLook {
				poll.ExtendTurn() // A ping costs as much as a batch of reads, so it should serve several.
			}
			poll.AfterTurn(r.askForSighting)
		case now.Sub(open) > sightingLook && s.wanted.CompareAndSwap(int64(open), int64(now)): // The host or the turn is slow.
			r.askForSighting()
		default:
			s.sharedAt.Store(int64(now))
		}
		s.awaitChange(changed)
	}
	return true
}

// askForSighting serves every read that has arrived by now.
func (r *reads) askForSighting() {
	now := clock.Now()
	r.node.engine.stepForClient(func(c *core.Core) { c.WantSighting(now) })
}

func (view *copyView) needsTime(req *wire.Request, arrival shard.Instant) bool {
	return req.Sent == wire.Untold && req.MaxAge != 0 && view.held.Load() && !view.unfed(arrival)
}

// awaitTime waits until a read that brought no time can be judged: by a sighting, or by
// a proof from after its arrival.
func (r *reads) awaitTime(ctx context.Context, req *wire.Request, arrival, deadline shard.Instant) {
	view := &r.copyViews[req.Shard]
	if !view.needsTime(req, arrival) {
		return
	}
	for view.date().Anchor < arrival && clock.Now().Add(sightingWait) < deadline && ctx.Err() == nil && !r.AwaitSighting(ctx, arrival) {
		r.want(req.Shard, clock.Now())
	}
}
