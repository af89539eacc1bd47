package resp

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/server/tracking"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Invalidations are sent as messages are, by whoever has the floor of a subscriber: see subscriber.go. overdue.go sees to it that they are in time.

// invalidationChannel is where a RESP2 client expects them.
const invalidationChannel = "__redis__:invalidate"

// inbox has the trackers whose invalidations go to one connection.
type inbox struct {
	card      *card                      // The connection's.
	reader    atomic.Pointer[subscriber] // Nil while the connection has none.
	deadlines deadlines

	mu      sync.Mutex
	sources []*source
	broken  []int64 // The ids of connections to which its own were redirected, and that have ended.
	closed  bool
}

// source is what other goroutines may use of a tracker.
type source struct {
	client   *tracking.Client
	target   atomic.Pointer[inbox]
	own      *inbox
	redirect int64 // Guarded by the target.

	// These bound the keys that it names.
	within    atomic.Pointer[shard.Confinement] // That of the tracker's token.
	spansTags atomic.Bool                       // Some prefix of its broadcast has no whole tag.
}

// inbox returns the connection's, which any goroutine may make.
func (k *card) inbox() *inbox {
	if k.lazyInbox.Load() == nil {
		k.lazyInbox.CompareAndSwap(nil, &inbox{card: k})
	}
	return k.lazyInbox.Load()
}

func (in *inbox) ready() {
	if s := in.reader.Load(); s != nil {
		s.Ready()
	}
}

func (in *inbox) allSources() []*source {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.Clone(in.sources)
}

func (in *inbox) isClosed() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.closed
}

// close follows the end of the connection, and tells those that had redirected to it.
func (in *inbox) close() {
	in.mu.Lock()
	in.closed = true
	orphans := map[*inbox]int64{}
	for _, s := range in.sources {
		orphans[s.own] = s.redirect
	}
	in.sources = nil
	in.mu.Unlock()
	for own, id := range orphans {
		own.noteBroken(id)
	}
}

func (in *inbox) noteBroken(id int64) {
	in.mu.Lock()
	in.broken = append(in.broken, id)
	in.mu.Unlock()
	in.ready()
}

var errNoTarget = invalid("The client ID you want redirect to does not exist")

// inboxFor returns that of the connection with an id, or else of this one.
func (c *conn) inboxFor(id int64) (*inbox, *wire.Refusal) {
	if id == 0 || id == c.id {
		return c.card.inbox(), nil
	}
	found := c.clientsShown([]clientFilter{func(l listed) bool { return l.conn.id == id && l.token == c.login.token }})
	if len(found) == 0 {
		return nil, errNoTarget
	}
	in := found[0].conn.card.inbox()
	if found[0].protocol == shard.RESP3 && in.reader.Load() == nil { // Nothing could be sent to it while it is idle.
		return nil, invalid("the client that you redirect to must first SUBSCRIBE %s", invalidationChannel)
	}
	return in, nil
}

func (c *conn) startTracking() {
	c.becomeSubscriber()
	s := &source{own: c.card.inbox()}
	s.within.Store(c.login.within)
	s.client = c.server.tracked.Open(func(due shard.Instant) { s.target.Load().readyBy(due) })
	c.tracker = &tracker{Client: s.client, source: s}
}

// redirectTo moves the connection's invalidations to an inbox, which may be nil.
func (c *conn) redirectTo(in *inbox) {
	s := c.tracker.source
	if old := s.target.Swap(in); old != nil {
		old.mu.Lock()
		old.sources = slices.DeleteFunc(old.sources, func(other *source) bool { return other == s })
		old.mu.Unlock()
	}
	if in == nil {
		return
	}
	in.mu.Lock()
	closed := in.closed
	s.redirect, in.sources = c.tracker.redirect, append(in.sources, s)
	in.mu.Unlock()
	if in.ready(); closed {
		s.own.noteBroken(c.tracker.redirect)
	}
}

func (c *conn) stopTracking() {
	if c.tracker != nil {
		c.redirectTo(nil)
		c.tracker.Close()
		c.tracker = nil
	}
}

// sendInvalidations sends those that have come so far, behind the replies so far.
func (c *conn) sendInvalidations() {
	if c.login.access == auth.None {
		return
	}
	c.out.invalidations(c.subscriber.inbox, c.onlyListens(), func() {
		c.flushMidBatch()
		if len(c.stream.kept) > 0 {
			c.sendOneByte()
		}
	})
}

// endReply follows each reply, so that no invalidation waits for the end of a long pipeline.
func (c *conn) endReply() {
	c.midReply = false
	if s := c.subscriber; s != nil && s.inBatch && !c.done && s.inbox.deadlines.anyWaiting() {
		c.sendInvalidations()
	}
}

// invalidations sends an inbox's by flush, which must empty the buffer. As in Redis, a RESP2 client gets them only while it listens.
func (o *output) invalidations(in *inbox, listens bool, flush func()) {
	in.deadlines.beginSending()
	defer in.deadlines.endSending()
	unsent := false
	in.mu.Lock()
	sources, broken := slices.Clone(in.sources), in.broken
	in.broken = nil
	in.mu.Unlock()
	for _, s := range sources {
		keys, all := s.client.Take()
		if o.Dialect == shard.RESP2 && !listens {
			continue
		}
		unsent = unsent || all || len(keys) > 0
		if all {
			o.startInvalidation()
			o.Null('$')
		}
		for _, key := range keys {
			o.startInvalidation()
			o.Array(1)
			o.Bulk(shard.NameOf([]byte(key)))
			if len(o.Buf) > pieceBytes {
				flush()
			}
		}
	}
	for i := 0; i < len(broken) && o.Dialect == shard.RESP3; i++ {
		o.push("tracking-redir-broken", 1)
		o.Integer(broken[i])
	}
	if unsent && len(o.Buf) > 0 {
		flush()
	}
}

func (o *output) startInvalidation() {
	if o.Dialect == shard.RESP3 {
		o.push("invalidate", 1)
	} else {
		o.push("message", 2)
		o.Text(invalidationChannel)
	}
}
