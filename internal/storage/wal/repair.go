package wal

import (
	"errors"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// repair copies what can be proved into new segments, and drops the old ones.
// Until then the damage stays on disk, so an interrupted repair starts again.
func (l *Log) repair(r *recovery) error {
	first := l.store.limit()
	l.synced, l.pending.start = first.address(), first.address()
	if err := l.store.reach(first, false); err != nil {
		return err
	}
	clear(l.shards)
	for id, h := range r.histories {
		x, err := r.salvage(h, l.opts.Durable(id))
		if err != nil {
			return err
		}
		*l.index(id) = *x
		var slots []slot
		l.shards[id].below(first.address(), func(s slot) { slots = append(slots, s) })
		for _, s := range slots {
			err := l.copyForward(id, s)
			if err == nil && len(l.pending.bytes) >= lazyBytes {
				_, err = l.flush()
			}
			if err != nil {
				return err
			}
		}
	}
	l.restate(first.address())
	if _, err := l.flush(); err != nil {
		return err
	}
	return errors.Join(l.store.drop(first), l.store.removeRetired(first))
}

// salvage returns the shard's furthest run of entries that the hash chain proves
// and that the state can continue from. A lost record may have been a cut, so
// consecutive positions alone prove nothing.
func (r *recovery) salvage(h *history, durable shard.Position) (*index, error) {
	base, last := h.base, h.base
	var run []slot
	for _, s := range h.live() {
		e, err := r.store.entry(s)
		switch {
		case errors.Is(err, ErrDamaged):
		case err != nil:
			return nil, err
		case e.Follows(last):
			run, last = append(run, s), e.Point
		case e.Position <= durable:
			base, last, run = e.Point, e.Point, nil
		}
	}
	// A commit record that follows a gap may speak of an entry that replaced ours
	// within the gap.
	committed := h.beforeGaps
	if h.committed > base.Position && h.committed <= last.Position {
		written := run[h.committed-base.Position-1].place.start()
		if !slices.ContainsFunc(r.gaps, func(gap address) bool { return written < gap && gap <= h.committedAt }) {
			committed = h.committed
		}
	}
	return newIndex(base, last, committed, run), nil
}
