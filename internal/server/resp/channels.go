package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands that publish and subscribe. See subscriber.go for how messages are sent.

// hubShare is the part of the memory for subscribed channels. As much again is for waiting messages.
const hubShare = 8

// channelKind is the plain or the sharded form of these commands. Its value starts their names and replies.
type channelKind string

const (
	plainChannels   channelKind = ""
	shardedChannels channelKind = "s"
)

func (k channelKind) channel(name []byte) shard.Channel {
	return shard.Channel{Name: string(name), Sharded: k == shardedChannels}
}

func (k channelKind) appendChannels(channels []shard.Channel, names args) []shard.Channel {
	for _, name := range names {
		channels = append(channels, k.channel(name))
	}
	return channels
}

func kindOf(c shard.Channel) channelKind {
	if c.Sharded {
		return shardedChannels
	}
	return plainChannels
}

var errPatterns = invalid("Cascade has no pattern subscriptions, since one would read every shard's messages; SUBSCRIBE to each channel by name")

func (c *conn) refusePatterns(args) {
	c.server.refused.count("psubscribe")
	c.out.refusal(errPatterns)
}

func channelCommands() []handler {
	table := []handler{
		{name: "psubscribe", arity: -2, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).refusePatterns},
		{name: "punsubscribe", arity: -1, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).unsubscribePatterns},
	}
	for kind, keys := range map[channelKind]keySpan{plainChannels: {}, shardedChannels: allKeys} {
		table = append(table,
			handler{name: string(kind) + "publish", arity: 3, needs: auth.ReadWrite, keys: oneKey, plan: kind.planPublish},
			handler{name: string(kind) + "subscribe", arity: -2, needs: auth.ReadOnly, keys: keys, inMulti: forbidden, run: kind.subscribe},
			handler{name: string(kind) + "unsubscribe", arity: -1, needs: auth.ReadOnly, keys: keys, inMulti: forbidden, run: kind.unsubscribe},
		)
	}
	return table
}

// namesChannels reports that all of a command's arguments are channels or patterns.
func namesChannels(command string) bool {
	return slices.Contains([]string{"subscribe", "ssubscribe", "psubscribe", "unsubscribe", "sunsubscribe", "punsubscribe"}, command)
}

// newHub takes wire.Listen for a hub of channels, and wire.ListenKeys for one of keys.
func newHub(b *backend, memory int64, verb wire.Verb) *pubsub.Hub {
	ask := func(ctx context.Context, req *wire.Request) route.Result {
		req.Verb = verb
		answer := b.askCopies(ctx, req, &view{arrival: clock.Now()}, false)
		if answer.Code != wire.OK {
			return route.Result{Err: &route.Error{Refusal: answer.Refusal, Shard: req.Shard}}
		}
		return route.Result{Response: *answer}
	}
	return pubsub.NewHub(pubsub.Options{Shards: b.shards, Ask: ask, Memory: int(max(memory/hubShare, 2*maxCommandBytes))})
}

// planPublish answers with this server's subscribers, as a node of a Redis Cluster does.
func (k channelKind) planPublish(_ *conn, a args) (step, *wire.Refusal) {
	op := shard.Message{Channel: a[1], Sharded: k == shardedChannels, Payload: a[2]}.Op()
	return step{ops: []shard.Op{op}, reply: func(o *output, r *result) { o.Integer(int64(o.hub.Subscribers(k.channel(a[1]), r.position))) }}, nil
}

// subscribe closes the connection if it fails for a passing cause. Some clients would take no note of the error, and all subscribe anew.
func (k channelKind) subscribe(c *conn, a args) {
	s, word := c.becomeSubscriber(), string(k)+"subscribe"
	channels := k.appendChannels(nil, a[1:])
	for next := new(parser); fitChannels(a) && c.takeAnother(word, next); {
		channels = k.appendChannels(channels, next.args[1:])
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, c.server.opts.Timeout)
	defer cancel()
	var added []bool
	var bad *route.Error
	c.pause()
	if c.await(func() { added, bad = s.Subscribe(ctx, channels) }); bad != nil {
		c.out.refusal(&bad.Refusal)
		c.done = c.done || passing(&bad.Refusal)
		return
	}
	for i, channel := range channels {
		if added[i] {
			s.counts[k]++
		}
		c.confirm(word, []byte(channel.Name), s.counts[k])
	}
}

func fitChannels(a args) bool {
	return !slices.ContainsFunc(a, func(name []byte) bool { return len(name) > shard.MaxKeyBytes })
}

// takeAnother takes the next command in hand, if it is a good one with this name. So a pipeline of them shares one round of proofs.
func (c *conn) takeAnother(name string, next *parser) bool {
	used, status := next.next(c.stream.unread())
	if status != parsed || len(next.args) < 2 || !is(next.args[0], name) || !fitChannels(next.args) || !c.ownsChannels(next.args[1:]) {
		return false
	}
	c.stream.start += used
	return true
}

func (k channelKind) unsubscribe(c *conn, a args) {
	s, word := c.becomeSubscriber(), string(k)+"unsubscribe"
	channels := k.appendChannels(nil, a[1:])
	if len(channels) == 0 {
		channels = slices.DeleteFunc(s.Channels(), func(c shard.Channel) bool { return kindOf(c) != k })
	}
	left := make([]int, len(channels))
	for i, channel := range channels {
		if s.Unsubscribe(channel) {
			s.counts[k]--
		}
		left[i] = s.counts[k]
	}
	c.writeMessages() // None may follow its channel's confirmation.
	for i, channel := range channels {
		c.confirm(word, []byte(channel.Name), left[i])
	}
	if len(channels) == 0 {
		c.confirm(word, nil, s.counts[k])
	}
}

// unsubscribePatterns has nothing to do, and is there for clients that send it when they close.
func (c *conn) unsubscribePatterns(a args) {
	if len(a) == 1 {
		a = args{a[0], nil}
	}
	for _, pattern := range a[1:] {
		c.confirm("punsubscribe", pattern, c.becomeSubscriber().counts[plainChannels])
	}
}

func (c *conn) confirm(word string, name []byte, count int) {
	if c.out.push(word); name == nil {
		c.out.Null('$')
	} else {
		c.out.Bulk(name)
	}
	c.out.Integer(int64(count))
	c.flushIfFull()
}

// push starts what a server sends unasked: a word, and then two values.
func (o *output) push(word string) {
	if o.Dialect == shard.RESP3 {
		o.Header('>', 3)
	} else {
		o.Array(3)
	}
	o.Text(word)
}

// onlyListens reports that the client could not tell a reply from a message.
func (c *conn) onlyListens() bool {
	s := c.subscriber
	return s != nil && c.out.Dialect == shard.RESP2 && s.counts[plainChannels]+s.counts[shardedChannels] > 0
}

func (c *handler) suitsListeners() bool {
	return namesChannels(c.name) || c.name == "ping" || c.name == "quit" || c.name == "reset"
}

func errListening(name string) *wire.Refusal {
	return invalid("Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", name)
}
