package pubsub

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxHeadReads is how many shards one call asks for their positions at once.
const maxHeadReads = 512

// Subscriber is the owner of a Subscription. Its methods must not block, or call the hub.
type Subscriber interface {
	// Observe tells it of a position that its later reads must reflect.
	Observe(shard.ID, shard.Position)
	// Ready says that Take has messages. It comes again only after a Take or Borrow that has returned none.
	Ready()
	// Ended comes once. The messages that were waiting are gone. Others may be given the same error.
	Ended(why *route.Error)
}

// Subscription is one subscriber's channels, and the messages that wait for it. It gets each once, or else it ends.
type Subscription struct {
	hub   *Hub
	owner Subscriber

	channels    map[shard.Channel]struct{}
	queue       []*Message
	lent        []*Message // They still count in queuedBytes, and in the hub's.
	queuedBytes int
	told        bool // That there are messages.
	matchSteps  int  // Zero but within feed.matching.
	ended       *route.Error
}

// Open returns a subscription without channels. It must be closed.
func (h *Hub) Open(owner Subscriber) *Subscription {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := &Subscription{hub: h, owner: owner, channels: map[shard.Channel]struct{}{}}
	h.subscriptions[s] = struct{}{}
	return s
}

// Subscribe adds channels, and reports for each whether it is new. They get no message that was confirmed before the call.
// Once it has returned, each message is either delivered, or lies before the positions that the owner has observed.
// After a refusal, either nothing has changed or the subscription has ended.
func (s *Subscription) Subscribe(ctx context.Context, channels []shard.Channel) (added []bool, _ *route.Error) {
	h := s.hub
	heads, bad := h.heads(ctx, channels)
	if bad != nil {
		return nil, bad
	}
	added, feeds, bad := s.join(channels, heads)
	if bad != nil {
		return nil, bad
	}
	for f, asking := range feeds {
		if asking != nil {
			select {
			case <-asking:
			case <-ctx.Done():
				late := wire.Refuse(wire.Unavailable, "no copy of shard %d has taken the subscription in time", f.shard)
				bad = &route.Error{Refusal: *late, Shard: f.shard, Cause: ctx.Err()}
			}
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if bad != nil {
		s.end(bad)
	}
	for f := range feeds {
		s.owner.Observe(f.shard, max(f.after, *heads[f.shard]))
	}
	return added, s.ended
}

// heads returns, for the shard of each channel, a position at or past all that has been confirmed.
func (h *Hub) heads(ctx context.Context, channels []shard.Channel) (map[shard.ID]*shard.Position, *route.Error) {
	heads := map[shard.ID]*shard.Position{}
	for _, c := range channels {
		if len(shard.NameOf([]byte(c.Name))) > shard.MaxKeyBytes {
			return nil, &route.Error{Refusal: *wire.Refuse(wire.TooLarge, "a channel has %d bytes; the limit is %d", len(c.Name), shard.MaxKeyBytes)}
		}
		for id, end := h.shardsOf(c); id < end && len(heads) < h.opts.Shards; id++ {
			if heads[id] == nil {
				heads[id] = new(shard.Position)
			}
		}
	}
	question := wire.Request{Verb: wire.Listen, Interest: new(wire.Interest)}
	if h.opts.Widely && slices.ContainsFunc(channels, func(c shard.Channel) bool { return !Confined(c) }) { // A node may deny that.
		question.Verb, question.Interest.Prefixes = wire.ListenWidely, [][]byte{nil}
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(maxHeadReads)
	for id, head := range heads {
		readers.Go(func() error {
			req := question
			req.Shard = id
			result := h.opts.Ask(ctx, &req)
			if *head = result.Response.Position; result.Err != nil {
				return result.Err
			}
			return nil
		})
	}
	bad, _ := errors.AsType[*route.Error](readers.Wait())
	return heads, bad
}

func (s *Subscription) join(channels []shard.Channel, heads map[shard.ID]*shard.Position) (added []bool, feeds map[*feed]<-chan struct{}, _ *route.Error) {
	h := s.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.ended != nil {
		return nil, nil, s.ended
	}
	added, feeds = make([]bool, len(channels)), map[*feed]<-chan struct{}{}
	for i, c := range channels {
		if _, has := s.channels[c]; has {
			continue
		}
		var excess *route.Error
		for id, end := h.shardsOf(c); id < end; id++ {
			f := h.feedOf(id, *heads[id])
			f.add(c, listener{s, *heads[id]})
			excess = cmp.Or(excess, f.excess())
		}
		s.channels[c], added[i] = struct{}{}, true
		if h.channelBytes += h.sizeOf(c); h.channelBytes > h.opts.Memory {
			excess = errNoMemory
		}
		if excess != nil {
			for j, c := range channels {
				if added[j] {
					s.leave(c)
				}
			}
			return nil, nil, excess
		}
	}
	for id := range heads {
		feeds[h.feeds[id]] = h.feeds[id].hurry()
	}
	return added, feeds, nil
}

// Unsubscribe reports whether it had the channel. Its messages that already wait are still delivered.
func (s *Subscription) Unsubscribe(c shard.Channel) bool {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	_, has := s.channels[c]
	if has {
		s.leave(c)
	}
	return has
}

func (s *Subscription) leave(c shard.Channel) {
	delete(s.channels, c)
	s.hub.channelBytes -= s.hub.sizeOf(c)
	for id, end := s.hub.shardsOf(c); id < end; id++ {
		s.hub.feeds[id].remove(c, s)
	}
}

// sizeOf returns about the memory of a subscribed channel.
func (h *Hub) sizeOf(c shard.Channel) int {
	first, end := h.shardsOf(c)
	return int(end-first) * (len(c.Name) + channelOverhead)
}

// Channels returns its channels, in no order.
func (s *Subscription) Channels() []shard.Channel {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	return slices.Collect(maps.Keys(s.channels))
}

// Waiting returns how many messages there are to take.
func (s *Subscription) Waiting() int {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	return len(s.queue)
}

// Take returns the next messages, if there are any, up to the one that passes a number of bytes.
func (s *Subscription) Take(bytes int) []*Message {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	defer s.settle()
	return s.pop(bytes)
}

// Borrow is Take for an owner that may wait for its client while it has the messages. They count as waiting until the next call.
func (s *Subscription) Borrow(bytes int) []*Message {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	return s.pop(bytes)
}

// Return gives back what Borrow has lent, and takes no more.
func (s *Subscription) Return() {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	s.settle()
}

func (s *Subscription) push(m *Message) {
	if m.queues++; m.queues == 1 {
		s.hub.queuedBytes += m.size()
	}
	s.hub.queuedBytes += slotBytes
	s.owner.Observe(m.Shard, m.Position)
	if s.queue, s.queuedBytes = append(s.queue, m), s.queuedBytes+m.size(); !s.told {
		s.told = true
		s.owner.Ready()
	}
}

// pop lends the next messages, in place of the last ones.
func (s *Subscription) pop(bytes int) []*Message {
	s.settle()
	s.told = len(s.queue) > 0
	n := 0
	for ; n < len(s.queue) && bytes >= 0; n++ {
		bytes -= s.queue[n].size()
	}
	all := s.queue
	if s.lent, s.queue = all, nil; n < len(all) {
		s.lent, s.queue = slices.Clone(all[:n]), all[n:]
		clear(all[:n])
	}
	return s.lent
}

// settle stops counting the messages that were lent.
func (s *Subscription) settle() {
	for _, m := range s.lent {
		if m.queues--; m.queues == 0 {
			s.hub.queuedBytes -= m.size()
		}
		s.queuedBytes, s.hub.queuedBytes = s.queuedBytes-m.size(), s.hub.queuedBytes-slotBytes
	}
	s.lent = nil
}

// Close ends the subscription, unless it has ended.
func (s *Subscription) Close() { s.End(errClosed) }

// End is Close with a reason.
func (s *Subscription) End(why *route.Error) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	s.end(why)
}

func (s *Subscription) end(why *route.Error) {
	if s.ended != nil {
		return
	}
	for c := range s.channels {
		s.leave(c)
	}
	s.pop(MaxBacklog)
	s.settle()
	s.ended = why
	delete(s.hub.subscriptions, s)
	s.owner.Ended(why)
}
