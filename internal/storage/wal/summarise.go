package wal

import (
	"errors"
	"slices"
	"sort"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

const (
	// defaultSummaryBytes of the stream make a summary due. A log that a full disk has shrunk never gets that far.
	defaultSummaryBytes = 2 * minBudget
	// A log of less than one part in smallShare of that is as quickly read whole, so Close leaves it alone.
	smallShare = 8

	// closedName is a copy of the head that Close leaves, to say that nothing follows what was synced.
	// Every release durably removes a file of this suffix before it writes.
	closedName = "closed" + durable.DraftSuffix
)

// summarised returns where the last summary ends, or zero.
func (l *Log) summarised() address {
	if len(l.summaries) == 0 {
		return 0
	}
	return l.summaries[len(l.summaries)-1]
}

// tendSummaries removes those of the segments that are gone, and adds one if it is due.
func (l *Log) tendSummaries() error {
	first := l.store.list()[0].first.address()
	if err := l.dropSummaries(first); err != nil {
		return err
	}
	if int64(address(l.End())-max(l.summarised(), first)) < l.opts.summaryBytes {
		return nil
	}
	return l.summarise()
}

func (l *Log) dropSummaries(upTo address) error {
	for len(l.summaries) > 0 && l.summaries[0] <= upTo {
		if err := l.store.fs.Remove(l.store.path(summaryName(l.summaries[0]))); err != nil {
			return err
		}
		l.summaries = l.summaries[1:]
	}
	return nil
}

// summarise saves the index, once the stream and the head are durable as far as it reaches.
func (l *Log) summarise() error {
	s := l.takeSummary()
	if s.to == s.from {
		return nil
	}
	err := l.awaitSync(s.to)
	if err == nil {
		err = l.store.head.sync()
	}
	if err == nil {
		s.anchor, err = l.store.checksumOf(s.lastSector())
	}
	if err == nil {
		err = durable.WriteFile(l.store.fs, l.store.path(summaryName(s.to)), s.encode())
	}
	if err == nil {
		l.summaries = append(l.summaries, s.to)
	}
	return err
}

func (l *Log) takeSummary() *summary {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &summary{salt: l.store.salt, from: l.summarised(), to: l.pending.end()}
	for id, x := range l.shards.each {
		if !x.empty() {
			s.shards = append(s.shards, shardSummary{id, x.Base, x.Last.Position, x.Committed, x.lastMoved, x.since(s.from)})
		}
	}
	return s
}

// since returns, in position order, the entries that begin at or after an address.
func (x *index) since(from address) []slot {
	moved := int(min(max(x.lastMoved, x.Base.Position), x.Last.Position) - x.Base.Position)
	recent := moved + sort.Search(len(x.places)-moved, func(i int) bool { return !x.places[moved+i].before(from) })
	slots := slices.Grow([]slot(nil), len(x.places)-recent)
	for _, span := range [...][2]int{{0, moved}, {recent, len(x.places)}} {
		for i := span[0]; i < span[1]; i++ {
			if !x.places[i].before(from) {
				slots = append(slots, slot{x.Base.Position + 1 + shard.Position(i), x.places[i]})
			}
		}
	}
	return slots
}

// prepareNextOpen spares it the whole stream, unless that is small.
func (l *Log) prepareNextOpen() error {
	if int64(l.synced-l.store.list()[0].first.address()) < l.opts.summaryBytes/smallShare || l.store.budget.Load() < l.opts.Budget {
		return nil // A lowered budget shows a disk that may have no room.
	}
	if err := l.summarise(); err != nil {
		return err
	}
	return durable.WriteFile(l.store.fs, l.store.path(closedName), l.store.head.header.encode(nil))
}

// finish ends a run. Damage that a read has met may lie before the summaries' end, and the next Open must find it.
func (l *Log) finish() error {
	_, err := l.flush()
	if err == nil {
		err = l.store.head.sync()
	}
	if err == nil && !l.store.metDamage.Load() {
		err = l.prepareNextOpen()
	}
	if l.store.metDamage.Load() {
		err = errors.Join(err, l.dropSummaries(l.summarised()))
	}
	return err
}
