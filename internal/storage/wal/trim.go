package wal

import (
	"errors"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// On a disk that is filling up, the log keeps to one part in freeShare of what is free,
	// down to minBudget. Flushes shrink with it, and several nodes may share the disk.
	freeShare = 16
	minBudget = 4 << 20
	// A trim frees at least retireGain times what it writes. With shard.MaxShards, that is half of minBudget.
	retireGain = 3
)

// Fit makes the log suit the free space on its disk, of which a reserve must stay free.
func (l *Log) Fit(freeBytes, reserveBytes int64) {
	budget := min(l.opts.Budget, max(freeBytes/freeShare, minBudget))
	if l.store.budget.Swap(budget) > budget && l.store.overBudget() {
		l.chores.send()
	}
	room := max(freeBytes-reserveBytes, 0) / retiredShare
	if l.retention.room.Swap(room) > room {
		l.retention.changed.send()
	}
}

// errPinned reports that the oldest segment has to stay for now.
var errPinned = errors.New("the oldest segment is still needed")

// keep is the keeper's goroutine. It adds segments ahead of the writer and
// removes old ones, so that the writer waits for neither.
func (l *Log) keep() {
	var retry <-chan time.Time
	for {
		select {
		case <-l.stop:
			return
		case <-l.chores:
		case <-retry:
		}
		retry = nil
		switch err := l.doChores(); {
		case errors.Is(err, errPinned):
			retry = time.After(trimRetry)
		case errors.Is(err, ErrClosed):
			return
		case err != nil:
			l.fail(err)
			return
		}
	}
}

func (l *Log) doChores() error {
	l.opts.Waiting(true)
	defer l.opts.Waiting(false)
	for {
		l.mu.Lock()
		synced, failure := l.synced, l.failure
		l.mu.Unlock()
		if failure != nil {
			return failure
		}
		if n := l.runway(synced); n >= l.store.limit() {
			if err := l.store.reach(n, l.store.worthFilling(l.syncs.Swap(0))); err != nil {
				return err
			}
		}
		end := l.unwantedEnd()
		if err := l.tendSummaries(); err != nil || end == 0 && !l.store.overBudget() {
			return err
		}
		if end == 0 {
			end = l.worthRetiring()
		}
		if end.address() >= synced {
			return errPinned
		}
		if err := l.retire(end); err != nil {
			return err
		}
	}
}

// worthRetiring returns the end of the fewest old segments that are well worth what restate writes, or else of the last.
func (l *Log) worthRetiring() (end sectorNumber) {
	restated := len(l.Shards()) * (recordHeaderBytes + baseBytes)
	segments := l.store.list()
	for _, g := range segments {
		if end = g.end; int(end-segments[0].first)*payloadBytes >= retireGain*restated {
			break
		}
	}
	return end
}

// clearance is what must happen to one shard before a segment can go.
type clearance struct {
	id      shard.ID
	durable shard.Position
	oldBase shard.Point
	trimmed []place     // Of the entries after oldBase that can go.
	newBase shard.Point // The last of them, once it has been read.
	moves   []slot      // The entries to copy forward.
}

// lastTrimmed needs some trimmed entries.
func (c clearance) lastTrimmed() slot {
	return slot{c.oldBase.Position + shard.Position(len(c.trimmed)), c.trimmed[len(c.trimmed)-1]}
}

// retire takes the segments up to a sector out of the budget. All that is still needed from them is first
// written again and synced, so a crash at any point loses nothing.
func (l *Log) retire(upTo sectorNumber) error {
	limit := upTo.address()
	plans := l.plan(limit)
	if slices.ContainsFunc(plans, func(c clearance) bool { return len(c.moves) > 0 }) {
		l.opts.Pressure()
		// Copying frees space only if most of the log is no longer needed.
		if 2*l.neededBytes(plans) > int64(l.store.sectors())*payloadBytes {
			return errPinned
		}
	}
	if err := l.trim(plans, upTo); err != nil {
		return err
	}
	for _, c := range plans {
		for _, s := range c.moves {
			if err := l.copyForward(c.id, s); err != nil {
				return err
			}
		}
	}
	end, free := l.restate(limit)
	if !free {
		return errPinned
	}
	if err := l.awaitSync(end); err != nil {
		return err
	}
	if err := l.store.drop(upTo); err != nil {
		return err
	}
	_, err := l.prune()
	l.retention.changed.send()
	return err
}

func (l *Log) plan(limit address) []clearance {
	var plans []clearance
	for _, id := range l.Shards() {
		c := clearance{id: id, durable: l.opts.Durable(id)}
		l.mu.Lock()
		x := l.shards[id]
		floor, last := x.floor(c.durable), x.Base.Position
		x.below(limit, func(s slot) {
			if s.position <= floor {
				last = s.position
			} else {
				c.moves = append(c.moves, s)
			}
		})
		c.oldBase, c.trimmed = x.Base, slices.Clone(x.places[:last-x.Base.Position])
		l.mu.Unlock()
		plans = append(plans, c)
	}
	return plans
}

func (l *Log) neededBytes(plans []clearance) (total int64) {
	for _, c := range plans {
		l.mu.Lock()
		x := l.shards[c.id]
		for _, p := range x.after(x.floor(c.durable)) {
			total += recordHeaderBytes + int64(p.size)
		}
		l.mu.Unlock()
	}
	return total
}

// trim takes the plans' entries out of the index, except where the shard has changed since. A catalog may take them over.
func (l *Log) trim(plans []clearance, upTo sectorNumber) error {
	trims := slices.DeleteFunc(slices.Clone(plans), func(c clearance) bool { return len(c.trimmed) == 0 })
	for i, c := range trims {
		last, err := l.store.entry(c.lastTrimmed())
		if err != nil {
			return err
		}
		trims[i].newBase = last.Point
	}
	rows, err := l.writeCatalog(trims, upTo)
	if err != nil {
		return err
	}
	l.retention.mu.Lock()
	defer l.retention.mu.Unlock()
	if rows != nil {
		l.retention.catalogs = append(l.retention.catalogs, rows[0].catalog)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, c := range trims {
		x := l.shards[c.id]
		if !x.has(c.lastTrimmed()) || c.newBase.Position > x.floor(c.durable) {
			continue
		}
		x.trim(c.newBase)
		if rows != nil {
			x.retired = append(x.retired, rows[i].run)
		} else {
			x.retired = nil
		}
	}
	return nil
}

func (l *Log) copyForward(id shard.ID, s slot) error {
	e, err := l.store.entry(s)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if x := l.shards[id]; x.has(s) {
		x.move(s.position, l.add(movedRecord, id, e.Bytes()))
	}
	return nil
}

// restate writes every shard's base and commit position again, provided that no
// entry is left below limit. It returns where those records end.
func (l *Log) restate(limit address) (end address, free bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	free = true
	for _, x := range l.shards.each {
		x.below(limit, func(slot) { free = false })
	}
	if !free {
		return 0, false
	}
	for id, x := range l.shards.each {
		if !x.empty() {
			l.add(baseRecord, id, encodeBase(x.Base, x.Committed))
		}
	}
	return l.pending.end(), true
}

func (l *Log) awaitSync(end address) error {
	for {
		l.mu.Lock()
		done := l.synced >= end
		l.mu.Unlock()
		if done {
			return nil
		}
		l.wake.send()
		select {
		case <-l.flushed:
		case <-l.stop:
			return ErrClosed
		}
	}
}
