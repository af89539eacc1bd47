package node

import (
	"context"
	"runtime"

	"github.com/cascade-kv/cascade/internal/shard"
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
	// maxClientFeeds is how many of a connection's watches read changes at once.
	maxClientFeeds = 2
)

// chargeFor returns the bytes that a waiting read keeps alive beyond those of its place.
func chargeFor(req *wire.Request) int64 {
	bytes := len(req.Tag) + len(req.Range.Prefix) + len(req.Range.From)
	for _, key := range req.Keys {
		bytes += len(key) + keyBytes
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

// readLater answers a read on its own goroutine, since it may wait.
func (c *client) readLater(inFrame *wire.Request, arrival shard.Instant) {
	// Earlier requests get to their wait first. Otherwise one frame would put thousands of
	// goroutines ahead of the protocol's.
	if inFrame.Verb == wire.Follow {
		runtime.Gosched()
	}
	reads, bytes := &c.node.reads, chargeFor(inFrame)
	if !c.enter(inFrame.Verb, bytes) {
		c.out = reads.refuse(inFrame, reads.overloaded()).Append(c.out)
		return
	}
	req := new(wire.Request)
	_, _ = req.Decode(inFrame.Append(make([]byte, 0, bytes)))
	go func() {
		defer c.leave(req.Verb, bytes)
		deadline, pace := clock.Now().Add(maxReadWait), feedPace{client: c}
		out := reads.wait(c.ctx, req, arrival, &pace)
		if pace.held { // The client had room for these changes.
			_ = c.send(out)
			pace.leave()
			return
		}
		reads.fetch(req, out)
		for due := c.sendLater(req, out, arrival); due.holdsUp(); {
			due = c.sendLater(req, reads.outlive(c.ctx, req, due, deadline), arrival)
		}
	}()
}

// sendLater finishes a read and sends its answer, unless that would show the keys that it returns.
func (c *client) sendLater(req *wire.Request, out *wire.Response, arrival shard.Instant) (due expiring) {
	c.later.Lock()
	defer c.later.Unlock()
	if c.awaitRoom() != nil || c.ctx.Err() != nil {
		return due
	}
	_, due = c.node.reads.finish(req, out, arrival, func(out *wire.Response) { _ = c.send(out) })
	return due
}

// feedPace makes one watch read changes no faster than its client takes them. One write may
// wake thousands of a connection's watches, and they wait in line with no changes in hand.
// A nil feedPace never waits.
type feedPace struct {
	client *client
	held   bool
}

// enter waits until the watch may read, and reports false if that is not before the deadline.
func (p *feedPace) enter(deadline shard.Instant) bool {
	if p == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(p.client.ctx, deadline.Sub(clock.Now()))
	defer cancel()
	select {
	case p.client.feeds <- struct{}{}:
		if p.held = true; p.client.conn.WaitBacklog(ctx, clientBacklog) != nil {
			p.leave()
		}
	case <-ctx.Done():
	}
	return p.held
}

func (p *feedPace) leave() {
	if p != nil && p.held {
		<-p.client.feeds
		p.held = false
	}
}
