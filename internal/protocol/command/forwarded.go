package command

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A script in a numbered database cannot choose its shard, so it may publish to a channel of any. If its op has
// shard.ForwardsMessages, such messages go back with its reply, and its sender publishes them after the commit.
//
// The reply then starts with a mark, as none in RESP does. Each message is a mark, the channel and the payload. The script's own reply follows.
const (
	plainMark byte = iota + rowMark + 1
	shardedMark
)

// forwarding is a Runner's part in that, during one op.
type forwarding struct {
	wanted   bool
	messages []byte
}

func messageOf(call Call) shard.Message {
	return shard.Message{Channel: call.Keys[0], Sharded: call.Name == "spublish", Payload: call.Arguments[0]}
}

// forwards reports that a call's message is for the script's sender to publish.
func (s *Script) forwards(call Call) bool {
	if !call.Has(namesChannel) || !s.runner.forwarding.wanted {
		return false
	}
	shards := s.runner.Scripting.Shards
	return shard.Of(messageOf(call).Home(), shards) != shard.Of(s.home, shards)
}

// forward keeps a message for the reply, and answers as publish does.
func (s *Script) forward(m shard.Message) ([]byte, *wire.Refusal) {
	if len(m.Payload) > shard.MaxValueBytes {
		return nil, wire.Refuse(wire.TooLarge, "a message has %d bytes; the limit is %d", len(m.Payload), shard.MaxValueBytes)
	}
	f, mark := &s.runner.forwarding, plainMark
	if m.Sharded {
		mark = shardedMark
	}
	f.messages = appendBytes(appendBytes(append(f.messages, mark), m.Channel), m.Payload)
	if !s.runner.visit() || len(f.messages) > shard.MaxReplyBytes {
		s.Stop()
	}
	return []byte(":0\r\n"), nil
}

// CutMessages takes the reply of any op, and returns the messages that its sender must publish, and the rest of the reply.
func CutMessages(reply []byte) (messages []shard.Message, rest []byte) {
	for len(reply) > 0 && (reply[0] == plainMark || reply[0] == shardedMark) {
		m := shard.Message{Sharded: reply[0] == shardedMark}
		m.Channel, reply = cutBytes(reply[1:])
		m.Payload, reply = cutBytes(reply)
		messages = append(messages, m)
	}
	return messages, reply
}
