package node

import (
	"context"
	"runtime"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A Go client's read that must wait leaves its frame. It is charged for its copy until it ends,
// and its answer is read only once the client has room for it.

const (
	// A client's waiting reads may take one of this many shares of the node's places and
	// bytes, so that one which never reads starves no other.
	clientShares = 2
	// placeBytes of a request come with its place, so large reads never crowd out small ones.
	// That is room for any watch, and any read of one key.
	placeBytes = shard.MaxKeyBytes + keyBytes
	// keyBytes is the size of a slice.
	keyBytes = 24
)

// chargeFor returns the bytes that a waiting read keeps alive beyond those of its place.
func chargeFor(req *wire.Request) int64 {
	bytes := len(req.Tag) + len(req.Range.Prefix) + len(req.Range.From)
	for _, key := range req.Keys {
		bytes += len(key) + keyBytes
	}
	switch req.Verb {
	case wire.Get:
		for _, query := range req.Queries {
			bytes += len(query)
		}
		bytes = min(bytes, shard.MaxBatchBytes) // A client's share holds any one read.
	case wire.List:
		bytes = len(req.Listing.Prefix) + len(req.Listing.From) + len(req.Listing.Pattern)
	case wire.Listen, wire.ListenKeys, wire.ListenWidely, wire.ListenChanges:
		in := req.Interest
		bytes = (len(in.Add)+len(in.Audiences)+len(in.Drop)+3*len(in.Prefixes))*channelHashBytes + in.PrefixBytes()
	}
	return int64(max(0, bytes-placeBytes))
}

// enter takes a place and some bytes for a request that waits, from the client's and the node's.
func (c *client) enter(verb wire.Verb, bytes int64) bool {
	all, most := &c.node.reads.places, memoryOf(c.node.Options).waitingReads()
	own, total := c.waiting.bytes.Add(bytes), all.bytes.Add(bytes)
	if (bytes == 0 || own <= most/clientShares && total <= most) && c.waiting.take(verb, clientShares) {
		if c.node.reads.enter(verb) {
			return true
		}
		c.waiting.free(verb)
	}
	c.refund(bytes)
	return false
}

func (c *client) leave(verb wire.Verb, bytes int64) {
	c.node.reads.leave(verb)
	c.waiting.free(verb)
	c.refund(bytes)
}

func (c *client) refund(bytes int64) {
	c.waiting.bytes.Add(-bytes)
	c.node.reads.places.bytes.Add(-bytes)
}

// readLater answers a read from a waitRoom.
func (c *client) readLater(inFrame *wire.Request, arrival shard.Instant, long bool) {
	reads, bytes := &c.node.reads, chargeFor(inFrame)
	if !c.enter(inFrame.Verb, bytes) {
		c.out = reads.refuse(inFrame, reads.overloaded()).Append(c.out)
		return
	}
	req := new(wire.Request)
	_, _ = req.Decode(inFrame.Append(make([]byte, 0, bytes)))
	if req.Verb.Listens() {
		req.Interest.Token = inFrame.Interest.Token
	}
	z := &sleeper{wait: newWait(req, arrival), room: &c.readRoom, bytes: bytes, long: long}
	if req.Verb.IsFeed() {
		z.room = &c.watchRoom
	}
	c.open(z)
	c.entering = append(c.entering, z)
}

// startWaits ends a batch. Its waits begin together, so that one goroutine sees to all of them.
func (c *client) startWaits() {
	reads, entering := &c.node.reads, c.entering
	if c.entering = nil; len(entering) == 0 {
		return
	}
	start := func(z *sleeper) {
		z.bound = reads.boundOf(z.req, z.arrival)
		z.room.put(z, nil)
	}
	untimed := slices.DeleteFunc(entering, func(z *sleeper) bool {
		timed := !reads.copyViews[z.req.Shard].needsTime(z.req, z.arrival)
		if timed {
			start(z)
		}
		return timed
	})
	if len(untimed) == 0 {
		return
	}
	go func() {
		sighted := reads.AwaitSighting(c.ctx, untimed[len(untimed)-1].arrival) // One serves them all.
		for _, z := range untimed {
			if sighted {
				start(z)
				continue
			}
			go func() {
				reads.awaitTime(c.ctx, z.req, z.arrival, z.deadline)
				start(z)
			}()
		}
	}()
}

// attend takes woken requests as far as they can go, and answers those that need wait no more.
func (c *client) attend(woken []*sleeper) {
	defer c.flushAnswers(0)
	reads := &c.node.reads
	for i, z := range woken {
		if woken[i] = nil; i%maxBatch == maxBatch-1 {
			runtime.Gosched()
		}
		if c.ctx.Err() != nil {
			c.close(z)
			continue
		}
		switch out, until := reads.advance(&z.wait, c.hasRoom); {
		case until != nil:
			z.room.put(z, until)
		case len(out.Entries) > 0: // The client had room for these changes.
			out.Entries = c.rights.Within.Narrow(out.Entries)
			c.answerLater(out)
			c.close(z)
		case out.Code == wire.OK && z.req.Verb == wire.List:
			go c.concludeList(z, out)
		case out.Code == wire.OK && !z.req.Verb.IsFeed() && (z.long || reads.fetchesAside(clock.Now())):
			go c.conclude(z, out, expiring{})
		default:
			if due := c.sendLater(z, out); due.holdsUp() {
				go c.conclude(z, nil, due)
			} else if z.long {
				go c.conclude(z, out, due)
			} else {
				c.close(z)
			}
		}
	}
}

// conclude is for a long query, or a read that waits for the device, or else for the deletes of keys that are due.
func (c *client) conclude(z *sleeper, out *wire.Response, due expiring) {
	defer c.close(z)
	defer c.flushAnswers(0)
	reads := &c.node.reads
	if out != nil {
		reads.fetch(c.ctx, z.req, out)
		due = c.sendAside(z, out)
	}
	for due.holdsUp() {
		due = c.sendAside(z, reads.outlive(c.ctx, z.req, due, z.deadline))
	}
}

// sendLater finishes a read and queues its answer, unless that would show the keys that it returns.
// Afterwards z.long says that it has left the read to sendAside.
func (c *client) sendLater(z *sleeper, out *wire.Response) (due expiring) {
	c.later.Lock()
	defer c.later.Unlock()
	if z.long = false; c.awaitRoom() != nil || c.ctx.Err() != nil {
		return due
	}
	if !mayBeLong(z.req) {
		_, due = c.node.reads.finish(c.ctx, z.req, out, z.arrival, c.answerLater)
		return due
	}
	arena := &state.Arena{Sparing: true}
	_, due = c.node.reads.finishIn(c.ctx, arena, z.req, out, z.arrival, c.answerLater)
	z.long = arena.Outgrown()
	return due
}

// sendAside is sendLater for a read with a goroutine of its own, which may be a long query.
func (c *client) sendAside(z *sleeper, out *wire.Response) (due expiring) {
	if !z.long {
		if due = c.sendLater(z, out); !z.long {
			return due
		}
	}
	if !c.querying.enterInTime(z.ctx, z.arrival) {
		c.answerLater(c.node.reads.refuseLong(z.req))
		return due
	}
	defer c.querying.leave()
	if c.awaitRoom() == nil && c.ctx.Err() == nil {
		_, due = c.node.reads.finishLarge(z.ctx, z.req, out, z.arrival, c.answerLater)
	}
	return due
}

// answerLater lets small answers share a frame. Nothing counts them until they are sent.
func (c *client) answerLater(out *wire.Response) {
	if answerBytes(out) > keptAnswerBytes/2 {
		_ = c.send(out)
		return
	}
	c.queueAnswer(out)
	c.flushAnswers(keptAnswerBytes / 2)
}

// hasRoom makes watches read changes no faster than their client takes them. One write may wake thousands
// of a connection's watches, and they wait with no changes in hand. It reports false at the deadline.
func (c *client) hasRoom(deadline shard.Instant) bool {
	ctx, cancel := context.WithTimeout(c.ctx, deadline.Sub(clock.Now()))
	defer cancel()
	return c.conn.WaitBacklog(ctx, clientBacklog) == nil
}
