package wal

import (
	"maps"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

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

// readAhead starts to read an excerpt, and gives it a moment.
func (l *Log) readAhead(start excerptStart, to shard.Position, maxBytes int) *excerpt {
	e := &excerpt{id: start.id, done: make(chan struct{})}
	go func() {
		defer close(e.done)
		l.mu.Lock()
		x, from := l.index(start.id), start.after+1
		if start.after > x.Base.Position && start.after <= x.Last.Position {
			from, maxBytes = start.after, maxBytes+int(x.after(start.after - 1)[0].size)
		}
		l.mu.Unlock()
		e.entries, _ = l.fetch(start.id, from, to, maxBytes)
		e.doneAt = time.Now()
	}()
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
