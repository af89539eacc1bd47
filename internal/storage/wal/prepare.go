package wal

import (
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// excerptRuns bounds the files that are opened for one excerpt of a shard that is seldom written.
const excerptRuns = 16

// excerpt is some consecutive entries of a shard, read ahead of their use.
type excerpt struct {
	id      shard.ID
	done    chan struct{}
	entries []fetch // Once done. After an error there are none, and Read meets it again.
	doneAt  time.Time
}

func (e *excerpt) isDone() bool {
	select {
	case <-e.done:
		return true
	default:
		return false
	}
}

// bytesOf returns nothing unless the excerpt has the entry that lies at this very place.
func (e *excerpt) bytesOf(id shard.ID, s slot) []byte {
	if e == nil || e.id != id || len(e.entries) == 0 {
		return nil
	}
	if i := s.position - e.entries[0].position; i < shard.Position(len(e.entries)) && e.entries[i].slot == s {
		return e.entries[i].bytes
	}
	return nil
}

// retired returns copies of the entries from a position on, as far as the excerpt has them from this very catalog.
func (e *excerpt) retired(id shard.ID, c *catalog, from, to shard.Position, maxBytes int) []fetch {
	if e == nil || e.id != id || len(e.entries) == 0 {
		return nil
	}
	first := from - e.entries[0].position
	var places []place
	for i := first; i < shard.Position(len(e.entries)) && e.entries[i].catalog == c && e.entries[i].position <= to; i++ {
		places = append(places, e.entries[i].place)
	}
	fetches := newFetches(places, from, maxBytes)
	for i := range fetches {
		copy(fetches[i].bytes, e.entries[first+shard.Position(i)].bytes)
		fetches[i].catalog = c
	}
	return fetches
}

type excerptStart struct {
	id    shard.ID
	after shard.Position
}

// Prepare implements replica.Log. Only one goroutine at a time calls it.
func (l *Log) Prepare(id shard.ID, after, to shard.Position, maxBytes int) shard.Position {
	maps.DeleteFunc(l.late, func(_ excerptStart, e *excerpt) bool { return e.isDone() && time.Since(e.doneAt) > lateKeptFor })
	start := excerptStart{id, after}
	e := l.late[start]
	if e == nil {
		if len(l.late) == maxLate {
			return after
		}
		e = l.readAhead(start, to, maxBytes)
	}
	if !e.isDone() {
		l.late[start] = e
		return after
	}
	delete(l.late, start)
	l.prepared.Store(e)
	if len(e.entries) == 0 {
		return to
	}
	// An excerpt may have been read for a call that wanted less. The next call then reads on.
	return min(to, e.entries[len(e.entries)-1].position)
}

// readAhead starts to read an excerpt. It gives it a moment, unless it is of retired entries: the page cache
// seldom has those, and minutes of them would keep the caller waiting for the device at every step.
func (l *Log) readAhead(start excerptStart, to shard.Position, maxBytes int) *excerpt {
	l.mu.Lock()
	x := l.index(start.id)
	retired := start.after <= x.Base.Position && start.after >= x.oldest().Position && len(x.retired) > 0
	hasPoint := start.after > x.oldest().Position && start.after <= x.Last.Position
	l.mu.Unlock()
	e := &excerpt{id: start.id, done: make(chan struct{})}
	go func() {
		defer close(e.done)
		var point []fetch
		if hasPoint {
			point, _ = l.fetch(start.id, start.after, start.after, 1, 1)
		}
		if rest, err := l.fetch(start.id, start.after+1, to, maxBytes, excerptRuns); err == nil {
			e.entries = slices.Concat(point, rest)
		}
		e.doneAt = time.Now()
	}()
	if retired {
		return e
	}
	for _, other := range l.late {
		if !other.isDone() {
			return e
		}
	}
	patience := time.NewTimer(preparePatience)
	defer patience.Stop()
	select {
	case <-e.done:
	case <-patience.C:
	}
	return e
}
