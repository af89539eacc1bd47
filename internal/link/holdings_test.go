package link

import (
	"encoding/binary"
	"net"
	"testing"
)

func TestTheSlowestClientGivesWayToAPromptOne(t *testing.T) {
	const frameBytes = 1 << 20
	held := NewHoldings(frameBytes * 5 / 2)
	frame := append(binary.BigEndian.AppendUint32(nil, frameBytes), make([]byte, frameBytes)...)
	send := func(bytes int) (client net.Conn, outcome chan error) {
		client, server := net.Pipe()
		t.Cleanup(func() { client.Close() })
		c, outcome := NewConn(server), make(chan error, 1)
		go held.Serve(c, func() {
			_, err := c.ReadFrame()
			outcome <- err
		})
		_, err := client.Write(frame[:bytes])
		must(t, err)
		return client, outcome
	}
	_, slowest := send(len(frame) - 1)
	slowClient, slow := send(len(frame) - 1)
	_, prompt := send(len(frame))
	must(t, next(t, prompt))
	if next(t, slowest) == nil {
		t.Error("the slowest client's frame arrived")
	}
	_, err := slowClient.Write([]byte{0})
	must(t, err)
	must(t, next(t, slow))
}
