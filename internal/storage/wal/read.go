package wal

import (
	"errors"
	"fmt"
	"math"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// maxSkip is the widest gap between two entries that is read through, rather
// than paying for another system call.
const maxSkip = 4 << 10

// fetch is an entry being read.
type fetch struct {
	slot
	bytes   []byte
	catalog *catalog // Nil unless the entry is retired.
}

// Read returns the shard's entries from position from up to position to. It
// stops after the entry that reaches maxBytes. The entries are the caller's.
func (l *Log) Read(id shard.ID, from, to shard.Position, maxBytes int) ([]shard.Entry, error) {
	fetches, err := l.fetch(id, from, to, maxBytes, math.MaxInt)
	if err != nil || len(fetches) == 0 {
		return nil, err
	}
	entries := make([]shard.Entry, len(fetches))
	for i := 0; i < len(fetches) && err == nil; i++ {
		entries[i], err = l.store.parse(fetches[i])
	}
	if err != nil {
		return nil, l.explain(fmt.Errorf("shard %d: %w", id, err))
	}
	return entries, nil
}

// fetch is Read without the parsing. It may stop sooner, after some retired runs.
func (l *Log) fetch(id shard.ID, from, to shard.Position, maxBytes, maxRuns int) (all []fetch, err error) {
	for range maxRuns {
		more, err := l.fetchIndexed(id, from, to, maxBytes)
		if !errors.Is(err, replica.ErrTrimmed) {
			if all == nil {
				return more, err
			}
			return append(all, more...), err
		}
		if more, err = l.fetchRetired(id, from, to, maxBytes); err != nil {
			return nil, err
		}
		for _, f := range more {
			maxBytes -= len(f.bytes)
		}
		all, from = append(all, more...), from+shard.Position(len(more))
		if from > to || maxBytes <= 0 {
			break
		}
	}
	return all, nil
}

// fetchIndexed is fetch for the entries that are not retired.
func (l *Log) fetchIndexed(id shard.ID, from, to shard.Position, maxBytes int) ([]fetch, error) {
	l.store.inUse.RLock()
	defer l.store.inUse.RUnlock()
	fetches, onDisk, err := l.locate(id, from, to, maxBytes)
	if err != nil {
		return nil, err
	}
	if err := l.store.load(onDisk); err != nil {
		return nil, l.explain(fmt.Errorf("shard %d: %w", id, err))
	}
	return fetches, nil
}

// locate finds the entries, and copies those that are still in memory. It
// returns the others a second time, for the caller to load.
func (l *Log) locate(id shard.ID, from, to shard.Position, maxBytes int) (all, onDisk []fetch, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	x := l.index(id)
	if from <= x.Base.Position {
		return nil, nil, replica.ErrTrimmed
	}
	if to = min(to, x.Last.Position); from > to {
		return nil, nil, nil
	}
	all = newFetches(x.after(from - 1)[:to-from+1], from, maxBytes)
	open := len(l.store.list()) > 0
	for i := range all {
		p := all[i].place
		switch {
		case open && copy(all[i].bytes, l.prepared.Load().bytesOf(id, all[i].slot)) > 0:
		case copy(all[i].bytes, l.preloaded.slice(p)) > 0:
		case p.end() <= l.synced && open:
			onDisk = append(onDisk, all[i])
		case copy(all[i].bytes, l.pending.slice(p)) > 0:
		case copy(all[i].bytes, l.writing.slice(p)) > 0:
		default:
			return nil, nil, l.failure // Only a failed or closed log lets go of entries.
		}
	}
	return all, onDisk, nil
}

// newFetches makes room for the entries at some places, up to the one that reaches maxBytes.
func newFetches(places []place, from shard.Position, maxBytes int) []fetch {
	total := 0
	for i, p := range places {
		if total += int(p.size); total >= maxBytes {
			places = places[:i+1]
			break
		}
	}
	arena, fetches := make([]byte, total), make([]fetch, len(places))
	for i, p := range places {
		fetches[i] = fetch{slot: slot{from + shard.Position(i), p}, bytes: arena[:p.size:p.size]}
		arena = arena[p.size:]
	}
	return fetches
}

func (s *store) parse(f fetch) (shard.Entry, error) {
	e, err := shard.ParseEntry(f.bytes)
	if err != nil || e.Position != f.position {
		s.note(ErrDamaged)
		return e, fmt.Errorf("%w: entry %d is not where it was written", ErrDamaged, f.position)
	}
	return e, nil
}

// entry reads one synced entry. The caller keeps its segment from being dropped.
func (s *store) entry(at slot) (shard.Entry, error) {
	f := fetch{slot: at, bytes: make([]byte, at.place.size)}
	if err := s.load([]fetch{f}); err != nil {
		return shard.Entry{}, err
	}
	return s.parse(f)
}

// load reads synced entries, those that lie close together in one call.
func (s *store) load(fetches []fetch) error {
	if len(fetches) == 0 {
		return nil
	}
	chunk := borrowChunk()
	defer chunk.giveBack()
	var first, end sectorNumber // What chunk holds.
	for i, f := range fetches {
		for at, dst := f.place.start(), f.bytes; len(dst) > 0; {
			n := at.sector()
			if n < first || n >= end {
				first, end = n, stretch(fetches[i:], n+chunkSectors)
				if err := s.read(chunk[:(end-first)*sectorBytes], first); err != nil {
					return err
				}
			}
			copied := copy(dst, sector(chunk[(n-first)*sectorBytes:]).payload()[at-n.address():])
			at, dst = at+address(copied), dst[copied:]
		}
	}
	return nil
}

// stretch returns where a read that covers the first entry should end.
func stretch(fetches []fetch, limit sectorNumber) sectorNumber {
	end := fetches[0].place.end()
	for _, f := range fetches[1:] {
		if start := f.place.start(); start < end || start > end+maxSkip || end.sector() >= limit {
			break
		}
		end = f.place.end()
	}
	return min(end.roundUp(), limit)
}
