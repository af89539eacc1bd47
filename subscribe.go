package cascade

import (
	"bytes"
	"context"
	"errors"
	"math"

	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// PublishOp sends a message to a channel's subscribers, if and when its batch commits.
// A channel belongs to the shard that a key of its name would, unless it is named like a keyspace notification. Its result is 1.
func PublishOp(channel string, payload []byte, opts ...WriteOption) Op {
	return newOp(shard.Message{Channel: []byte(channel), Payload: payload}.Op(), opts)
}

// Publish sends a message to a channel's subscribers, in any region. Of the options, only RequestID applies.
func (s *Session) Publish(ctx context.Context, channel string, payload []byte, opts ...WriteOption) (Written, error) {
	return s.Batch(ctx, PublishOp(channel, payload, opts...))
}

// Message is what was published on a channel. Position is that of its write.
type Message struct {
	Channel  string
	Payload  []byte
	Shard    ShardID
	Position Position
}

// Subscription gets each message of its channels once, and those of one shard in order, across failovers
// and changes of follower. If it cannot, it ends. It is safe for concurrent use, and must be closed.
type Subscription struct {
	client   *Client
	channels *pubsub.Subscription
	inbox    inbox
}

// inbox is the pubsub.Subscriber of a Subscription.
type inbox struct {
	session *Session
	ready   chan struct{}
	open    context.Context
	end     context.CancelCauseFunc
}

func (in inbox) Observe(id shard.ID, at shard.Position) {
	in.session.looksBack.Store(true)
	in.session.seen.Observe(id, at)
}

func (in inbox) Ready() {
	select {
	case in.ready <- struct{}{}:
	default:
	}
}

func (in inbox) Ended(why *Error) { in.end(new(*why)) }

// listening is what a client's subscriptions share.
type listening struct {
	hub  *pubsub.Hub
	open context.Context
	end  context.CancelCauseFunc
}

var errUnsubscribed = &Error{Refusal: *wire.Refuse(wire.Unavailable, "the subscription is closed"), Cause: ErrClosed}

func newListening(router *route.Router) (l listening) {
	ask := func(ctx context.Context, req *wire.Request) route.Result { return router.Do(ctx, req, route.Plan{}) }
	l.hub = pubsub.NewHub(pubsub.Options{Shards: router.Layout().Shards(), Ask: ask, Memory: math.MaxInt})
	l.open, l.end = context.WithCancelCause(context.Background())
	return l
}

// Subscribe returns a subscription to any number of channels. See Subscription.Add. The context bounds only this call.
func (s *Session) Subscribe(ctx context.Context, channels ...string) (*Subscription, error) {
	sub := &Subscription{client: s.client, inbox: inbox{session: s, ready: make(chan struct{}, 1)}}
	sub.inbox.open, sub.inbox.end = context.WithCancelCause(s.client.listening.open)
	sub.channels = s.client.listening.hub.Open(sub.inbox)
	context.AfterFunc(sub.inbox.open, sub.channels.Close)
	if err := sub.Add(ctx, channels...); err != nil {
		sub.Close()
		return nil, err
	}
	return sub, nil
}

// Add subscribes to more channels. They get every message that is published after it has returned, and
// none that was confirmed before the call. The session's later reads show the writes of any that they do not get.
// After an error, either no channel was added or the subscription has ended.
func (s *Subscription) Add(ctx context.Context, channels ...string) error {
	if timeout := s.client.plan(ctx).Timeout; timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	named := make([]shard.Channel, len(channels))
	for i, name := range channels {
		named[i].Name = name
		if within := s.client.router.Within(); !within.HasChannel([]byte(name)) { // A node would only withhold its messages.
			return &Error{Refusal: *wire.ErrOutside(within)}
		}
	}
	if _, bad := s.channels.Subscribe(ctx, named); bad != nil {
		failure := *bad
		failure.Cause = errors.Join(bad.Cause, context.Cause(s.inbox.open))
		return &failure
	}
	return nil
}

// Remove unsubscribes from channels. Their messages that have already arrived are still received.
func (s *Subscription) Remove(channels ...string) {
	for _, name := range channels {
		s.channels.Unsubscribe(shard.Channel{Name: name})
	}
}

// Receive waits for the next message. The session's later reads show all that was written with it or before it in its shard.
//
// After the context's error it may be called again. Any other has ended the subscription, and messages may have been
// lost: ErrOverloaded if 32 MiB of them were waiting, ErrTrimmed, or that of a read if no copy of a shard has served for 30 seconds.
func (s *Subscription) Receive(ctx context.Context) (Message, error) {
	for s.inbox.open.Err() == nil {
		if next := s.channels.Take(0); len(next) > 0 {
			s.inbox.Ready() // For another caller, since more may wait.
			m := next[0]
			return Message{Channel: m.Channel.Name, Payload: bytes.Clone(m.Payload), Shard: m.Shard, Position: m.Position}, nil
		}
		select {
		case <-s.inbox.ready:
		case <-s.inbox.open.Done():
		case <-ctx.Done():
			return Message{}, ctx.Err()
		}
	}
	return Message{}, context.Cause(s.inbox.open)
}

// Close ends the subscription. Receive then gets ErrClosed, as it does after Client.Close.
func (s *Subscription) Close() { s.inbox.end(errUnsubscribed) }
