package wal

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Seal fills up the segment that the log ends in, and returns the mark of that segment's end. So
// Forget can later drop all that the log holds now, and keep what follows.
func (l *Log) Seal(ctx context.Context) (replica.Mark, error) {
	last := address(l.End()).sector()
	for {
		// Records may wait for a segment that is not there yet.
		if g, exists := l.store.find(last); exists && l.fill(g.end.address()) {
			return replica.Mark(g.end.address()), nil
		} else if first := l.store.list()[0].first; first > last {
			return replica.Mark(first.address()), nil
		}
		if err := clock.Sleep(ctx, forgetPoll); err != nil {
			return 0, err
		}
	}
}

// fill adds some records that change nothing, and reports whether the log has passed an address.
func (l *Log) fill(end address) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	x := l.index(0)
	for filler := encodeBase(x.Base, x.Committed); l.pending.end() <= min(end, l.synced+fillerBytes); {
		l.add(baseRecord, 0, filler)
	}
	l.wake.send()
	return l.pending.end() > end
}

// Forget removes the segments up to a mark from Seal, whatever the budget, and waits for that. As in
// any trim, the entries that are held, or that the state has not made durable, are copied forward.
func (l *Log) Forget(ctx context.Context, upTo replica.Mark) error {
	if upTo >= l.End() {
		return nil // The mark is of a log that has been lost since.
	}
	l.unwanted.Store(uint64(upTo))
	for l.unwantedEnd() != 0 || slices.ContainsFunc(l.store.listRetired(), func(g segment) bool { return l.forgets(g.first) }) {
		l.chores.send()
		l.retention.changed.send()
		if err := clock.Sleep(ctx, trimRetry/10); err != nil {
			return err
		}
	}
	return nil
}

// FirstAfter returns a shard's lowest position whose entry lies past a mark from Seal, or zero.
func (l *Log) FirstAfter(id shard.ID, seal replica.Mark) shard.Position {
	if seal >= l.End() {
		seal = 0 // As in Forget.
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	x := l.index(id)
	if i := slices.IndexFunc(x.retired, func(r run) bool { return r.catalog.first.address() >= address(seal) }); i >= 0 {
		return x.retired[i].base.Position + 1
	}
	i := slices.IndexFunc(x.places, func(p place) bool { return p.end() > address(seal) })
	if i < 0 {
		return 0
	}
	return x.Base.Position + 1 + shard.Position(i)
}

// unwantedEnd returns the end of the segments that Forget has asked to remove, or zero if none is left.
func (l *Log) unwantedEnd() (end sectorNumber) {
	for _, g := range l.store.list() {
		if g.end.address() <= address(l.unwanted.Load()) {
			end = g.end
		}
	}
	return end
}
