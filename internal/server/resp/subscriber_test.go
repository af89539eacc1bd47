package resp

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/pubsub"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestASubscriberCopiesAMessageInPieces(t *testing.T) {
	var messages []*pubsub.Message
	var sent, want []byte
	for _, size := range []int{0, shard.MaxValueBytes, pieceBytes - 30, 7, pieceBytes} {
		payload := bytes.Repeat([]byte("abcdefg"), size)[:size]
		messages = append(messages, &pubsub.Message{Channel: shard.Channel{Name: "c"}, Payload: payload})
		want = fmt.Appendf(want, "*3\r\n$7\r\nmessage\r\n$1\r\nc\r\n$%d\r\n%s\r\n", size, payload)
	}
	o := output{Writer: command.Writer{Dialect: shard.RESP2}}
	o.messages(messages, func() { sent, o.Buf = append(sent, o.Buf...), o.Buf[:0] })
	if sent = append(sent, o.Buf...); !bytes.Equal(sent, want) || cap(o.Buf) > 2*pieceBytes {
		t.Errorf("%d bytes of %d were sent from a buffer of %d", len(sent), len(want), cap(o.Buf))
	}
}
