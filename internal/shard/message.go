package shard

import (
	"bytes"
	"iter"

	"github.com/zeebo/xxh3"
)

// OpPublish logs Value as a message on the channel Key, which is sharded if Number is not zero.
// It changes no key, and takes no condition. Result: 1.
const OpPublish OpKind = 32

// The effects that hold a message. They change no state, so Entry.Effects leaves them out.
const (
	publish EffectKind = iota + 32
	publishSharded
)

// IsMessage reports that an effect of this kind holds a message.
func (k EffectKind) IsMessage() bool { return k == publish || k == publishSharded }

// Channel is where messages are published. It belongs to the shard that a key of its name would, unless it is named like a notification: see ChannelsKey.
type Channel struct {
	Name string
	// Sharded marks the channels of SPUBLISH, which Redis keeps apart from those of PUBLISH.
	Sharded bool
	// Pattern makes Name stand for all the channels of PUBLISH that it matches. Only a subscription has such a one.
	Pattern bool
}

// ChannelHash stands for a channel's name on the wire. Whoever gets a message still compares the name.
type ChannelHash uint64

// Hash must not change from one release to the next.
func (c Channel) Hash() ChannelHash { return ChannelHash(xxh3.HashString(c.Name)) }

// Message is a notification in a log.
type Message struct {
	Channel []byte
	Sharded bool
	Payload []byte
}

// Hash is that of the message's Channel.
func (m Message) Hash() ChannelHash { return HashOf(m.Channel) }

// Home returns a key of the shard whose log has the message, which is one that its channel's subscribers read.
func (m Message) Home() []byte {
	if m.Sharded {
		return m.Channel
	}
	if key, confined := ChannelsKey(m.Channel, true); confined {
		return key
	}
	return m.Channel
}

// Op returns the op that publishes m.
func (m Message) Op() Op {
	op := Op{Kind: OpPublish, Key: m.Channel, Value: m.Payload}
	if m.Sharded {
		op.Number = 1
	}
	return op
}

// Message returns what an OpPublish publishes.
func (o *Op) Message() Message {
	return Message{Channel: o.Key, Sharded: o.Number != 0, Payload: o.Value}
}

// Effect returns m as a Draft holds it.
func (m Message) Effect() Effect {
	e := Effect{Kind: publish, Key: m.Channel, Value: m.Payload}
	if m.Sharded {
		e.Kind = publishSharded
	}
	return e
}

// Messages yields the entry's messages in order. They refer to the entry's bytes.
func (e Entry) Messages() iter.Seq[Message] {
	return func(yield func(Message) bool) {
		r := e.effects()
		for len(r.rest) > 0 {
			if e := r.effect(); e.Kind.IsMessage() && !yield(Message{Channel: e.Key, Sharded: e.Kind == publishSharded, Payload: e.Value}) {
				return
			}
		}
	}
}

// HashOf returns what stands for a channel, a key or a tag on the wire.
func HashOf(name []byte) ChannelHash { return ChannelHash(xxh3.Hash(name)) }

// Reaches reports that an effect on a key or a tag may change a stored key that starts with a prefix, in that prefix's database.
func (e Effect) Reaches(prefix []byte) bool {
	if e.Kind != DeleteTag {
		return bytes.HasPrefix(e.Key, prefix) && (InDatabase(prefix) || !InDatabase(e.Key) && !Reserved(e.Key))
	}
	if tag := Tag(prefix); tag != nil {
		return bytes.Equal(tag, e.Key)
	}
	return DatabaseOfTag(e.Key) == 0
}
