package resp

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

// subscriber sends a connection's messages and invalidations. While the connection has a batch, it writes them among its
// replies. In between, and while it waits for other nodes, a goroutine comes to send them, so an idle subscriber is parked like any other connection.
type subscriber struct {
	*pubsub.Subscription
	server *Server
	socket net.Conn
	stream *stream // Only for writeSocket and writesSince.
	inbox  *inbox
	counts map[channelKind]int // The connection's own, as is inBatch.
	// inBatch says that the connection has the floor.
	inBatch  bool
	summoned atomic.Bool // A call of send waits for the floor.
	left     atomic.Bool // The connection has ended the subscription itself.
	confined atomic.Bool // Its token may have invalidationChannel only for its own invalidations.

	// floor is a lock on the socket's sending side, and on the fields below.
	floor    chan struct{}
	protocol shard.Dialect
	token    string
	listens  bool // It has channels.
}

// channels returns how many it has, of all kinds.
func (s *subscriber) channels() int {
	return s.counts[plainChannels] + s.counts[shardedChannels] + s.counts[patterns]
}

// becomeSubscriber must be called within a batch.
func (c *conn) becomeSubscriber() *subscriber {
	if c.subscriber == nil {
		c.subscriber = &subscriber{server: c.server, socket: c.stream.socket, stream: &c.stream, inbox: c.card.inbox(), counts: map[channelKind]int{}, floor: make(chan struct{}, 1)}
		c.subscriber.Subscription = c.server.hub.Open(c.subscriber)
		c.takeFloor()
		c.subscriber.inbox.reader.Store(c.subscriber)
	}
	return c.subscriber
}

func (c *conn) endSubscription() {
	c.stopTracking()
	if s := c.subscriber; s != nil {
		s.inbox.reader.Store(nil)
		if s.leave(); s.inBatch {
			<-s.floor
		}
		c.subscriber = nil
	}
}

// takeFloor comes before a batch. A client that reads nothing until it has sent all may be holding up a message, so it reads on meanwhile.
func (c *conn) takeFloor() {
	s := c.subscriber
	if s == nil {
		return
	}
	for !s.inBatch {
		select {
		case s.floor <- struct{}{}:
			s.inBatch = true
		case <-time.After(stallNotice):
			c.stream.gather(stallNotice, maxBacklogBytes)
		}
	}
	if !c.midReply {
		c.reviewLogin()
		c.writeMessages()
	}
}

// lendFloor comes before a wait, and reports whether retakeFloor must take it again afterwards.
func (c *conn) lendFloor() (lent bool) {
	if c.subscriber == nil || c.midReply || !c.subscriber.inBatch || len(c.out.Buf)+c.stream.replies.size() > 0 {
		return false
	}
	c.yieldFloor()
	return !c.subscriber.inBatch
}

func (c *conn) retakeFloor(lent bool) {
	if lent {
		c.takeFloor()
	}
}

// yieldFloor follows a batch, unless that has left a reply unfinished.
func (c *conn) yieldFloor() {
	if s := c.subscriber; s != nil && s.inBatch && len(c.stream.kept) == 0 && !c.done {
		s.inBatch, s.protocol, s.token = false, c.out.Dialect, c.login.token
		s.listens = s.channels() > 0
		c.updateCard()
		<-s.floor
	}
}

// writeMessages puts the messages and invalidations that have come so far among the replies.
func (c *conn) writeMessages() {
	c.sendInvalidations()
	defer c.subscriber.Return()
	for left := c.subscriber.Waiting(); left > 0 && c.login.access != auth.None; {
		messages := c.subscriber.Borrow(flushBytes)
		if len(messages) == 0 {
			return
		}
		c.out.messages(c.subscriber.allowed(messages), c.flushMidBatch)
		left -= len(messages)
	}
}

func (s *subscriber) confineTo(within *shard.Confinement) {
	s.confined.Store(!within.HasChannel([]byte(invalidationChannel)))
}

// allowed leaves out the messages that the token may not see.
func (s *subscriber) allowed(all []*pubsub.Message) []*pubsub.Message {
	foreign := func(m *pubsub.Message) bool { return m.Channel.Name == invalidationChannel }
	if s.confined.Load() && slices.ContainsFunc(all, foreign) {
		return slices.DeleteFunc(slices.Clone(all), foreign)
	}
	return all
}

// pieceBytes is how much of its messages a subscriber copies before it sends them. Thousands may be getting the same one.
const pieceBytes = 16 << 10

// messages calls flush, which must empty the buffer, whenever that has a piece.
func (o *output) messages(all []*pubsub.Message, flush func()) {
	for _, m := range all {
		if m.Matched.Pattern {
			o.push("pmessage", 3)
			o.Text(m.Matched.Name)
		} else {
			o.push(string(kindOf(m.Channel))+"message", 2)
		}
		o.Text(m.Channel.Name)
		o.Header('$', int64(len(m.Payload)))
		rest := m.Payload
		for len(o.Buf)+len(rest) > pieceBytes {
			room := max(0, pieceBytes-len(o.Buf))
			o.Buf, rest = append(o.Buf, rest[:room]...), rest[room:]
			flush()
		}
		o.Buf = append(append(o.Buf, rest...), '\r', '\n')
	}
}

// Observe implements pubsub.Subscriber.
func (s *subscriber) Observe(id shard.ID, at shard.Position) {
	s.server.backend.session.Observe(id, at)
}

// Ready implements pubsub.Subscriber.
func (s *subscriber) Ready() {
	if !s.summoned.Swap(true) {
		go s.send()
	}
}

var messageBuffers = sync.Pool{New: func() any { return new(output) }}

// send writes messages until none is left.
func (s *subscriber) send() {
	s.floor <- struct{}{}
	defer func() { <-s.floor }()
	s.summoned.Store(false)
	o := messageBuffers.Get().(*output)
	defer messageBuffers.Put(o)
	flush := func() {
		if s.stream.writeSocket(o.Buf) != nil {
			_ = s.socket.Close()
			s.leave()
		}
		o.Buf = o.Buf[:0]
	}
	for o.Dialect = s.protocol; !s.left.Load(); {
		if authorize := s.server.opts.Authorize; authorize != nil && authorize(s.token).Access == auth.None {
			s.End(&route.Error{Refusal: *errBadToken})
			return
		}
		o.invalidations(s.inbox, s.listens, flush)
		messages := s.Borrow(flushBytes)
		o.messages(s.allowed(messages), flush)
		if len(o.Buf) > 0 {
			flush()
		}
		if len(messages) == 0 {
			return
		}
	}
}

// Ended implements pubsub.Subscriber. It closes the connection, if possible between batches. As in Redis it
// sends no error, which a client would take for the reply to a command.
func (s *subscriber) Ended(why *route.Error) {
	if s.left.Load() {
		return
	}
	go func() {
		s.server.opts.Logger.Warn("dropped a subscriber", "from", s.socket.RemoteAddr(), "reason", why)
		select {
		case s.floor <- struct{}{}:
			defer func() { <-s.floor }()
		case <-time.After(lastReplyTime):
		}
		_ = s.socket.Close()
	}()
}

// leave ends the subscription of a connection that needs it no more.
func (s *subscriber) leave() {
	s.left.Store(true)
	s.Close()
}
