// Package tracking tells the clients of one server when keys that they have cached change, for Redis's CLIENT TRACKING.
//
// A connection hands each read to its Client just before the reply, with the position that the read reflects (client.go).
// The Table keeps an entry for the key. A feed for each shard asks some copy for the changes of just those keys, from
// that position on (feed.go). So it does not matter whether a write raced the read, or which copy answers. A change becomes a
// notice for each client that read the key before it, and the connection takes the notices between its replies.
//
// Whatever cannot be vouched for is invalidated: a key that no answer has covered in time, one that there is no room
// for, and all the keys of a client once a shard that it uses has had a gap, or no proof for shard.MaxAge.
// While the deletes of a shard's expired keys are as late, all its keys are invalidated again and again. Each notice
// comes with the time by which the client must have it, and the connection is closed if it cannot keep to that.
// A client in broadcast mode has prefixes instead of keys (broadcast.go). See journal/client-caches.md.
package tracking

import (
	"context"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// tick is how often the table looks for what has taken too long.
	tick = 100 * time.Millisecond
	// coverTime is how long a feed has to cover a key that was read, or to pass a client's own write.
	coverTime = 400 * time.Millisecond
	// MaxReadAge leaves time for that, so that no cached value gets older than shard.MaxAge.
	MaxReadAge = shard.MaxAge - coverTime - tick
	// LeastNotice is how long a connection has to send a notice, even if that is due sooner.
	LeastNotice = 500 * time.Millisecond
	// idleTime is how long a feed outlives its last reader.
	idleTime = 10 * time.Second

	// About the memory of an entry beside its key, of each of its readers, and of a notice.
	entryBytes, readerBytes, noticeBytes = 320, 64, 48
	// noticeShare is the part of the memory for all notices that wait, and maxNoticeBytes is for those of one client.
	noticeShare, maxNoticeBytes = 4, 1 << 20
)

// Options configure a Table.
type Options struct {
	Shards int
	// Ask sends a wire.ListenChanges to some copy of its shard.
	Ask func(context.Context, *wire.Request) *wire.Response
	// Observe is told a position that all later reads must reflect, before any client hears of the change there.
	Observe func(shard.ID, shard.Position)
	Memory  int
}

// Table has no goroutine while nothing is tracked. It is safe for concurrent use.
type Table struct {
	opts Options

	// clients is changed under both roster and mu, so that either is enough to read it.
	roster  sync.Mutex
	clients map[*Client]struct{}

	mu          sync.Mutex // Also guards the state of its clients, feeds and entries.
	feeds       map[shard.ID]*feed
	prefixes    map[string]*prefix
	entries     int
	bytes       int // Of the entries, their readers, and the prefixes.
	noticeBytes int
	ticking     bool
	closed      bool
}

// NewTable returns one without clients.
func NewTable(opts Options) *Table {
	return &Table{opts: opts, feeds: map[shard.ID]*feed{}, clients: map[*Client]struct{}{}, prefixes: map[string]*prefix{}}
}

// Close stops the feeds, once the clients are closed.
func (t *Table) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	for _, f := range t.feeds {
		f.stop()
	}
}

// Size returns how many clients, keys and prefixes the table has.
func (t *Table) Size() (clients, keys, prefixes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.clients), t.entries, len(t.prefixes)
}

// entry is a stored key that some client has read. It outlasts one change without readers, since a hot key is soon read again.
type entry struct {
	key     string
	feed    *feed // Nil once it has been removed.
	readers []reader
	// The feed looks for every change after from. It has seen one at changedAt, unless that is zero.
	from, changedAt shard.Position
	// These link the feed's entries that have the same tag.
	previous, next *entry
}

// reader is a client whose oldest value of a key reflects a position.
type reader struct {
	*Client
	position shard.Position
}

func (t *Table) addEntry(f *feed, key string, from shard.Position) *entry {
	e := &entry{key: key, feed: f, from: from}
	f.entries[key] = e
	f.tagged.add(e)
	f.want(key, +1)
	t.entries++
	t.bytes += len(key) + entryBytes
	return e
}

// removeEntry invalidates the key for its readers.
func (t *Table) removeEntry(e *entry) {
	f := e.feed
	if f == nil {
		return
	}
	e.feed = nil
	delete(f.entries, e.key)
	f.tagged.remove(e)
	f.want(e.key, -1)
	t.entries--
	t.bytes -= len(e.key) + entryBytes
	for len(e.readers) > 0 {
		c := e.readers[0].Client
		c.leave(e, f)
		c.notify(notice{key: e.key}, f.due())
	}
}

// evict makes room. It prefers an entry without readers.
func (t *Table) evict() {
	const sampled = 4
	for t.bytes > t.opts.Memory-t.opts.Memory/noticeShare && t.entries > 0 {
		for _, f := range t.feeds { // Maps are walked from a random place.
			var victim *entry
			seen := 0
			for _, victim = range f.entries {
				if seen++; len(victim.readers) == 0 || seen == sampled {
					break
				}
			}
			if victim != nil {
				t.removeEntry(victim)
				break
			}
		}
	}
}

func (t *Table) keepTicking() {
	if t.ticking || t.closed || len(t.feeds) == 0 {
		return
	}
	t.ticking = true
	due := clock.Now().Add(shard.MaxAge)
	for _, f := range t.feeds {
		if f.provenAt != 0 {
			due = min(due, f.due())
		}
	}
	time.AfterFunc(tick, func() { t.review(due) })
}

// review takes the time by which some client may have to be told something. If the table stays locked for that long, it can
// vouch for nothing. Every client is then told to Take, which waits for the lock too, so its connection finds that it is late.
func (t *Table) review(due shard.Instant) {
	stuck := time.AfterFunc(max(due.Sub(clock.Now())-LeastNotice, tick), func() {
		t.roster.Lock()
		defer t.roster.Unlock()
		for c := range t.clients {
			c.ready(due)
		}
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	stuck.Stop()
	now := clock.Now()
	for _, f := range t.feeds {
		f.review(now)
	}
	for c := range t.clients {
		if len(c.notices) > 0 || c.dropsAll { // Some may have been held back.
			c.ready(c.due)
		}
	}
	t.ticking = false
	t.keepTicking()
}
