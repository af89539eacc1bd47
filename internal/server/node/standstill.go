package node

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// StandsStill implements replica.Observer.
func (r *reads) StandsStill(id shard.ID, s *replica.Standstill) {
	view := &r.copyViews[id]
	if s != nil {
		view.stoodAt.Store(uint64(s.Through.Position))
	}
	if view.standstill.Swap(s) != s {
		view.wanted.Store(0) // No proof will end that request.
		view.proved.ring()
	}
}

// spares reports that the inherited writes cannot change a read's answer.
func spares(s *replica.Standstill, req *wire.Request) bool {
	return req.Verb == wire.Get && !slices.ContainsFunc(req.Keys, s.Changed.HasKey) && !slices.ContainsFunc(req.Queries, command.ReachesFurther) ||
		req.Verb == wire.Scan && len(req.Range.Prefix) > 0 && !s.Changed.HasTag(shard.Tag(req.Range.Prefix))
}

// admits is meets for a read's own bound, which a standstill may meet too (S12).
func (r *reads) admits(w *wait) (_ *wire.Refusal, until *signal) {
	id := w.req.Shard
	if view := &r.copyViews[id]; view.standstill.Load() != nil {
		proved := view.proved.next()
		if s, now := view.standstill.Load(), clock.Now(); s != nil && spares(s, w.req) {
			switch verdict := w.bound.Judge(s.Through.Position, s.Date, now); {
			case verdict == freshness.Fresh:
				return nil, nil
			case verdict == freshness.Stale && now < w.deadline && now.Sub(s.Date.At) <= unfedAfter:
				r.want(id, now)
				return nil, proved
			}
		}
	}
	return r.meets(id, w.bound, &w.deadline)
}

// shown returns the position to name for rows that were read at one, and false if the copy must not show them.
func (view *copyView) shown(req *wire.Request, read shard.Position) (shard.Position, bool) {
	switch s := view.standstill.Load(); {
	case s == nil || read >= s.Through.Position:
		return read, view.date().Anchor != 0 && read >= shard.Position(view.stoodAt.Load())
	case spares(s, req):
		return s.Through.Position, true
	}
	return 0, false
}

// heardAt returns the time of the newest proof or standstill, or zero.
func (view *copyView) heardAt() shard.Instant {
	if s := view.standstill.Load(); s != nil {
		return max(s.Date.At, view.date().At)
	}
	return view.date().At
}
