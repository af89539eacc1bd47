package tracking

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Client is what one connection may have cached.
type Client struct {
	table *Table
	ready func(due shard.Instant)

	entries  map[*entry]int // Its place among the readers of each.
	prefixes []*prefix

	notices     []notice
	noticeBytes int
	dropsAll    bool          // It takes the place of the notices.
	due         shard.Instant // The earliest of what it has yet to Take, if there is any.

	// These count the client's writes that are under way and must bring it no notice.
	quietKeys map[string]int
	quietWide int
}

// notice says that a stored key has changed at a position of its shard. That is zero if it is only not tracked any more.
type notice struct {
	key      string
	shard    shard.ID
	position shard.Position
	at       shard.Instant
}

// Open returns a client that must be closed. ready says that Take has something, and by when the client must have
// been sent that for its cache to keep within shard.MaxAge. It must not block, or call the table.
func (t *Table) Open(ready func(due shard.Instant)) *Client {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &Client{table: t, ready: ready, entries: map[*entry]int{}, quietKeys: map[string]int{}}
	t.roster.Lock()
	defer t.roster.Unlock()
	t.clients[c] = struct{}{}
	return c
}

// Close forgets all that the client has read.
func (c *Client) Close() {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	c.forget()
	c.dropsAll = false
	c.leavePrefixes()
	c.table.roster.Lock()
	defer c.table.roster.Unlock()
	delete(c.table.clients, c)
}

// Read notes that the client is about to be sent a stored key as it was at a position, by a read that had arrived at some time.
// Nothing that Take returns from now on may reach the client before that reply.
func (c *Client) Read(id shard.ID, key []byte, position shard.Position, arrival shard.Instant) {
	t := c.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(c.prefixes) > 0 && c.prefixOf(key) == nil {
		return
	}
	f := t.feedOf(id, position)
	f.readFrom = min(f.readFrom, arrival)
	if len(c.prefixes) > 0 && !c.mayHaveMissed(f, key, position) {
		return
	}
	e := f.entries[string(key)]
	switch {
	case e == nil:
		e = t.addEntry(f, string(key), position)
		f.cover(e)
	case position < e.changedAt:
		t.opts.Observe(id, e.changedAt)
		c.notify(notice{key: e.key}, f.due())
		return
	case position < e.from:
		e.from = position
		f.cover(e)
	}
	c.join(e, position)
	if t.evict(); f.overfull() {
		t.removeEntry(e)
	}
}

func (c *Client) join(e *entry, position shard.Position) {
	if i, has := c.entries[e]; has {
		e.readers[i].position = min(e.readers[i].position, position)
		return
	}
	c.entries[e], e.readers = len(e.readers), append(e.readers, reader{c, position})
	e.feed.readers++
	c.table.bytes += readerBytes
}

func (c *Client) leave(e *entry, of *feed) {
	i, last := c.entries[e], len(e.readers)-1
	e.readers[i] = e.readers[last]
	e.readers[i].entries[e] = i
	e.readers[last] = reader{}
	if e.readers = e.readers[:last]; last == 0 {
		e.readers = nil
	}
	delete(c.entries, e)
	of.readers--
	c.table.bytes -= readerBytes
}

// forget drops the client's keys and its notices.
func (c *Client) forget() {
	for e := range c.entries {
		c.leave(e, e.feed)
		if len(e.readers) == 0 {
			c.table.removeEntry(e)
		}
	}
	c.setNotices(nil)
}

func (c *Client) setNotices(left []notice) {
	size := 0
	for _, n := range left {
		size += len(n.key) + noticeBytes
	}
	c.table.noticeBytes += size - c.noticeBytes
	c.notices, c.noticeBytes = left, size
}

// owe comes before the client is given something to Take.
func (c *Client) owe(due shard.Instant) {
	if len(c.notices) == 0 && !c.dropsAll || due < c.due {
		c.due = due
	}
}

// dropAll tells the client to drop all that it has cached.
func (c *Client) dropAll(due shard.Instant) {
	c.owe(due)
	c.forget()
	c.dropsAll = true
	c.ready(c.due)
}

func (c *Client) notify(n notice, due shard.Instant) {
	t, size := c.table, len(n.key)+noticeBytes
	last := len(c.notices) - 1
	switch {
	case c.dropsAll, last >= 0 && c.notices[last].key == n.key && c.notices[last].position == n.position:
	case c.noticeBytes+size > maxNoticeBytes || t.noticeBytes+size > t.opts.Memory/noticeShare:
		c.dropAll(due)
	default:
		c.owe(due)
		n.at = clock.Now()
		c.notices, c.noticeBytes = append(c.notices, n), c.noticeBytes+size
		t.noticeBytes += size
		c.ready(c.due)
	}
}

// Take returns the stored keys that the client must drop, or else that it must drop all.
func (c *Client) Take() (keys []string, all bool) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	var held []notice
	for _, n := range c.notices {
		if mayBeOwn := n.position != 0 && c.quietWide+c.quietKeys[n.key] > 0; mayBeOwn && clock.Now().Sub(n.at) < coverTime {
			held = append(held, n)
		} else {
			keys = append(keys, n.key)
		}
	}
	c.setNotices(held)
	all, c.dropsAll = c.dropsAll, false
	return keys, all
}

// Write is one of the client's own.
type Write struct {
	Shard shard.ID
	Keys  [][]byte // The stored ones that it names.
	Wide  bool     // It may change others too.
	// Quiet says that it has an entry of the log to itself, and that the client wants no notice of it.
	Quiet bool
}

// Begin comes before a write is sent. End must follow.
func (c *Client) Begin(w Write) {
	if w.Quiet {
		c.table.mu.Lock()
		defer c.table.mu.Unlock()
		c.countQuiet(w, +1)
	}
}

func (c *Client) countQuiet(w Write, change int) {
	if w.Wide {
		c.quietWide += change
	}
	for _, key := range w.Keys {
		if c.quietKeys[string(key)] += change; c.quietKeys[string(key)] == 0 {
			delete(c.quietKeys, string(key))
		}
	}
}

// End comes before a write's reply, with the position of its entry, or zero if it has none that is known.
// It returns once Take has all that the write has invalidated. That may take a moment if one of its keys is cached.
func (c *Client) End(w Write, position shard.Position) {
	t := c.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if f := t.feeds[w.Shard]; f != nil && position != 0 && f.reached() < position && f.concerns(w) {
		passed, timer := f.await(position), time.NewTimer(coverTime)
		t.mu.Unlock()
		select {
		case <-passed:
			t.mu.Lock()
		case <-timer.C:
			t.mu.Lock()
			f.stopAwaiting(passed)
			c.dropAll(f.due())
		}
		timer.Stop()
	}
	if w.Quiet {
		c.countQuiet(w, -1)
		c.setNotices(slices.DeleteFunc(c.notices, func(n notice) bool { return position != 0 && n.position == position && n.shard == w.Shard }))
		if len(c.notices) > 0 {
			c.ready(c.due)
		}
	}
}

// concerns reports that some client may have cached what a write changes. A library may write on one connection and cache on another.
func (f *feed) concerns(w Write) bool {
	if w.Wide {
		return f.readers+len(f.cursors) > 0
	}
	return slices.ContainsFunc(w.Keys, func(key []byte) bool {
		for p := range f.cursors {
			if (shard.Effect{Kind: shard.Delete, Key: key}).Reaches(p.start) {
				return true
			}
		}
		e := f.entries[string(key)]
		return e != nil && len(e.readers) > 0
	})
}
