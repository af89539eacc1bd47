package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/glob"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands that publish and subscribe. See subscriber.go for how messages are sent.

// hubShare is the part of the memory for subscribed channels. As much again is for waiting messages.
const hubShare = 8

// channelKind is one of the three forms of these commands. Its value starts their names and replies.
type channelKind string

const (
	plainChannels   channelKind = ""
	shardedChannels channelKind = "s"
	patterns        channelKind = "p"
)

func (k channelKind) channel(name []byte) shard.Channel {
	return shard.Channel{Name: string(name), Sharded: k == shardedChannels, Pattern: k == patterns}
}

func (k channelKind) channels(names args) (channels []shard.Channel) {
	for _, name := range names {
		channels = append(channels, k.channel(name))
	}
	return channels
}

func kindOf(c shard.Channel) channelKind {
	switch {
	case c.Sharded:
		return shardedChannels
	case c.Pattern:
		return patterns
	}
	return plainChannels
}

// shownCount is the number in a confirmation. As in Redis, plain channels and patterns count together.
func (s *subscriber) shownCount(k channelKind) int {
	if k == shardedChannels {
		return s.counts[k]
	}
	return s.counts[plainChannels] + s.counts[patterns]
}

func channelCommands() []handler {
	table := []handler{{name: "pubsub", arity: -2, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).countSubscribers}}
	for kind, keys := range map[channelKind]keySpan{plainChannels: {}, shardedChannels: allKeys, patterns: {}} {
		subscribe := handler{name: string(kind) + "subscribe", arity: -2, needs: auth.ReadOnly, keys: keys, inMulti: forbidden, run: kind.subscribe}
		if kind != patterns {
			table = append(table, handler{name: string(kind) + "publish", arity: 3, needs: auth.ReadWrite, keys: oneKey, plan: kind.planPublish})
		}
		table = append(table, subscribe,
			handler{name: string(kind) + "unsubscribe", arity: -1, needs: auth.ReadOnly, keys: keys, inMulti: forbidden, run: kind.unsubscribe})
	}
	return table
}

// countSubscribers is PUBSUB NUMSUB and SHARDNUMSUB, over the whole cluster.
func (c *conn) countSubscribers(a args) {
	kind, counts := map[string]channelKind{"numsub": plainChannels, "shardnumsub": shardedChannels}[keyword(a[1])]
	names := a[2:]
	switch {
	case !counts || c.server.opts.Holders == nil:
		c.out.refusal(c.refuseSubcommand(a))
		return
	case len(names) > shard.MaxBatchKeys:
		c.out.refusal(wire.Refuse(wire.TooLarge, "one command may count the subscribers of %d channels", shard.MaxBatchKeys))
		return
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, c.server.opts.Timeout)
	defer cancel()
	var found []int
	var bad *wire.Refusal
	c.pause()
	c.await(func() { found, bad = c.server.subscribers.Count(ctx, kind.channels(names)) })
	if bad != nil {
		c.out.refusal(bad)
		return
	}
	c.out.Array(2 * len(names))
	for i, name := range names {
		c.out.Bulk(name)
		c.out.Integer(int64(found[i]))
	}
}

// mayListen returns why the connection may not have some channels, or nil.
func (c *conn) mayListen(channels []shard.Channel) *wire.Refusal {
	for _, channel := range channels {
		if bad := listeningDenial(c.login.rights, channel); bad != nil {
			return bad
		}
	}
	return nil
}

// listeningDenial returns why a token may not have a channel or a pattern, or nil. Any token may have invalidationChannel: see subscriber.allowed.
func listeningDenial(rights *auth.Rights, channel shard.Channel) *wire.Refusal {
	start, forInvalidations := []byte(channel.Name), channel.Name == invalidationChannel
	if channel.Pattern {
		start, forInvalidations = glob.Prefix(start), false
	}
	switch {
	case !forInvalidations && !rights.Within.HasChannel(start):
		return wire.ErrOutside(rights.Within)
	case !rights.ReadsShards() && !pubsub.Confined(channel):
		return wire.ErrWide
	}
	return nil
}

// namesChannels reports that all of a command's arguments are channels or patterns.
func namesChannels(command string) bool {
	return slices.Contains([]string{"subscribe", "ssubscribe", "psubscribe", "unsubscribe", "sunsubscribe", "punsubscribe"}, command)
}

// newHub takes wire.Listen for a hub of channels, and wire.ListenKeys for one of keys.
func newHub(b *backend, memory int64, verb wire.Verb) *pubsub.Hub {
	ask := func(ctx context.Context, req *wire.Request) route.Result {
		if verb == wire.ListenKeys {
			req.Verb = verb
		}
		answer := b.askCopies(ctx, req, &view{arrival: clock.Now()}, false)
		if answer.Code != wire.OK {
			return route.Result{Err: &route.Error{Refusal: answer.Refusal, Shard: req.Shard}}
		}
		return route.Result{Response: *answer}
	}
	opts := pubsub.Options{Shards: b.shards, Ask: ask, Memory: int(max(memory/hubShare, 2*maxCommandBytes))}
	opts.Widely, opts.OfKeys = verb == wire.Listen, verb == wire.ListenKeys
	return pubsub.NewHub(opts)
}

// planPublish answers with this server's subscribers, as a node of a Redis Cluster does.
func (k channelKind) planPublish(c *conn, a args) (step, *wire.Refusal) {
	op := shard.Message{Channel: a[1], Sharded: k == shardedChannels, Payload: a[2]}.Op()
	reply := func(o *output, r *result) { o.Integer(int64(o.hub.Subscribers(k.channel(a[1]), r.position))) }
	return step{ops: []shard.Op{op}, reply: reply, forwardable: c.database != 0}, nil
}

// subscribe takes the commands of its name that follow it too, so that they share one round of proofs. Each still gets a reply of its own.
func (k channelKind) subscribe(c *conn, a args) {
	c.becomeSubscriber()
	each := [][]shard.Channel{k.channels(a[1:])}
	for next := new(parser); fitChannels(a) && c.takeAnother(string(k)+"subscribe", next); {
		each = append(each, k.channels(next.args[1:]))
	}
	k.subscribeEach(c, each)
}

// subscribeEach answers some commands, given their channels. If they are refused together, it halves them until it knows which are.
// It closes the connection if they fail for a passing cause. Some clients would take no note of the error, and all subscribe anew.
func (k channelKind) subscribeEach(c *conn, each [][]shard.Channel) {
	switch bad := k.subscribeTo(c, slices.Concat(each...)); {
	case bad == nil:
	case passing(bad) || len(each) == 1:
		c.out.refusal(bad)
		c.done = c.done || passing(bad)
	default:
		k.subscribeEach(c, each[:len(each)/2])
		if !c.done {
			k.subscribeEach(c, each[len(each)/2:])
		}
	}
}

// subscribeTo confirms all of some channels, or else returns why it has added none.
func (k channelKind) subscribeTo(c *conn, channels []shard.Channel) *wire.Refusal {
	if bad := c.mayListen(channels); bad != nil {
		return bad
	}
	s := c.subscriber
	s.confineTo(c.login.within)
	c.midReply = true // No message may come before its channel's confirmation.
	ctx, cancel := context.WithTimeout(c.server.ctx, c.server.opts.Timeout)
	defer cancel()
	var added []bool
	var bad *route.Error
	c.pause()
	c.await(func() { added, bad = s.Subscribe(ctx, channels) })
	if bad != nil {
		return &bad.Refusal
	}
	for i, channel := range channels {
		if added[i] {
			s.counts[k]++
		}
		c.confirm(string(k)+"subscribe", []byte(channel.Name), s.shownCount(k))
	}
	return nil
}

func fitChannels(a args) bool {
	return !slices.ContainsFunc(a, func(name []byte) bool { return len(name) > shard.MaxKeyBytes })
}

// takeAnother takes the next command in hand, if it is a good one with this name.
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
	channels := k.channels(a[1:])
	if len(channels) == 0 {
		channels = slices.DeleteFunc(s.Channels(), func(c shard.Channel) bool { return kindOf(c) != k })
	}
	left := make([]int, len(channels))
	for i, channel := range channels {
		if s.Unsubscribe(channel) {
			s.counts[k]--
		}
		left[i] = s.shownCount(k)
	}
	c.writeMessages() // None may follow its channel's confirmation.
	for i, channel := range channels {
		c.confirm(word, []byte(channel.Name), left[i])
	}
	if len(channels) == 0 {
		c.confirm(word, nil, s.shownCount(k))
	}
}

func (c *conn) confirm(word string, name []byte, count int) {
	if c.out.push(word, 2); name == nil {
		c.out.Null('$')
	} else {
		c.out.Bulk(name)
	}
	c.out.Integer(int64(count))
	c.flushIfFull()
}

// push starts what a server sends unasked: a word, and then some values.
func (o *output) push(word string, values int) {
	if o.Dialect == shard.RESP3 {
		o.Header('>', int64(1+values))
	} else {
		o.Array(1 + values)
	}
	o.Text(word)
}

// onlyListens reports that the client could not tell a reply from a message.
func (c *conn) onlyListens() bool {
	s := c.subscriber
	return s != nil && c.out.Dialect == shard.RESP2 && s.channels() > 0
}

func (c *handler) suitsListeners() bool {
	return namesChannels(c.name) || c.name == "ping" || c.name == "quit" || c.name == "reset"
}

func errListening(name string) *wire.Refusal {
	return invalid("Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", name)
}
