// Package pubsub delivers the messages in shards' logs to subscribers. Nodes, gateways and the Go client each have a Hub,
// which reads each shard once for all its subscribers. See journal/notifications.md.
package pubsub

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// Patience is how long a shard may go unread before its subscriptions end. It outlasts any failover.
	Patience = 30 * time.Second
	// retryPause lies between two requests, of which the first has failed.
	retryPause = 100 * time.Millisecond

	// MaxBacklog is how many bytes of messages may wait for one subscriber.
	MaxBacklog = 32 << 20

	// About what a subscribed channel, a waiting message and its place in one queue take, beside their own bytes.
	channelOverhead, messageOverhead, slotBytes = 256, 96, 16
)

// Why a subscription ends, or cannot grow.
var (
	errSlow     = refuse(wire.Overloaded, "the subscriber has fallen too far behind its messages")
	errClosed   = refuse(wire.Unavailable, "the subscription is closed")
	errNoMemory = refuse(wire.Overloaded, "there is no memory for more subscriptions")
)

func refuse(code wire.Code, reason string) *route.Error {
	return &route.Error{Refusal: wire.Refusal{Code: code, Reason: reason}}
}

// Options configure a Hub.
type Options struct {
	Shards int
	// Ask sends a wire.Listen to some copy of its shard.
	Ask func(context.Context, *wire.Request) route.Result
	// Memory is the bytes for all channels, and as many again for all waiting messages.
	Memory int
	// Widely has it send a wire.ListenWidely instead. Patterns and a Census need that.
	Widely bool
	// OfKeys says that its channels are keys, so that no name stands for a notification.
	OfKeys bool
}

// Hub has no goroutine while it has no channel. It is safe for concurrent use.
type Hub struct {
	opts Options

	mu            sync.Mutex // Also guards its feeds and subscriptions.
	feeds         map[shard.ID]*feed
	lastListeners map[shard.ID]wire.ListenerID // Of the feeds that have stopped.
	subscriptions map[*Subscription]struct{}
	channelBytes  int
	queuedBytes   int
}

// NewHub returns a hub without subscribers.
func NewHub(opts Options) *Hub {
	return &Hub{opts: opts, feeds: map[shard.ID]*feed{}, lastListeners: map[shard.ID]wire.ListenerID{}, subscriptions: map[*Subscription]struct{}{}}
}

// Message is shared by all who get it, so nobody may change it.
type Message struct {
	Channel  shard.Channel
	Matched  shard.Channel // What its subscribers have asked for: Channel, or a pattern.
	Payload  []byte
	Shard    shard.ID
	Position shard.Position

	queues int // That it waits in.
}

func (m *Message) size() int { return len(m.Channel.Name) + len(m.Payload) + messageOverhead }

// Subscribers returns how many times the hub delivers a channel's message at a position.
func (h *Hub) Subscribers(c shard.Channel, at shard.Position) (count int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	home := shard.Message{Channel: []byte(c.Name), Sharded: c.Sharded}.Home()
	if f := h.feeds[shard.Of(home, h.opts.Shards)]; f != nil {
		for _, matched := range f.matches(c) {
			for _, l := range f.audiences[matched] {
				if l.after < at {
					count++
				}
			}
		}
	}
	return count
}

// matches returns a channel, and the feed's patterns that fit it.
func (f *feed) matches(c shard.Channel) []shard.Channel {
	if c.Sharded || len(f.patterns) == 0 {
		return []shard.Channel{c}
	}
	return slices.Insert(f.matching([]byte(c.Name)), 0, c)
}

// deliver queues a message for the subscribers of its channel and of the patterns that fit.
// It reports whether any has used a good part of its room.
func (h *Hub) deliver(f *feed, logged shard.Message, at shard.Position) (crowded bool) {
	channel, payload := shard.Channel{Name: string(logged.Channel), Sharded: logged.Sharded}, bytes.Clone(logged.Payload)
	f.after = max(f.after, at) // Whoever joins before the answer's next message has missed this one, and must read past it.
	for _, matched := range f.matches(channel) {
		crowded = h.queue(f, &Message{Channel: channel, Matched: matched, Payload: payload, Shard: f.shard, Position: at}) || crowded
	}
	return crowded
}

// queue gives a message to one audience, and ends the subscriptions that there is no room for.
func (h *Hub) queue(f *feed, m *Message) (crowded bool) {
	var slow []*Subscription
	for _, l := range f.audiences[m.Matched] {
		switch {
		case m.Position <= l.after:
		case l.queuedBytes+m.size() > MaxBacklog:
			slow = append(slow, l.Subscription)
		default:
			l.push(m)
			crowded = crowded || l.queuedBytes > MaxBacklog/crowdedShare || h.queuedBytes > h.opts.Memory/crowdedShare
		}
	}
	for _, s := range slow {
		s.end(errSlow)
	}
	for h.queuedBytes > h.opts.Memory {
		h.slowest().end(errSlow)
	}
	return crowded
}

func (h *Hub) slowest() (slowest *Subscription) {
	for s := range h.subscriptions {
		if slowest == nil || s.queuedBytes > slowest.queuedBytes {
			slowest = s
		}
	}
	return slowest
}
