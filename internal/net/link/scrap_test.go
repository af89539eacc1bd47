package link

import (
	"bytes"
	"encoding/binary"
	"net"
	"testing"
)

func TestAClientsSmallFrameKeepsNoChunk(t *testing.T) {
	client, server := net.Pipe()
	defer client.Close()
	c := NewConn(server)
	c.Attend(func() bool { return true })
	sizes := []int{100, 300, scrapBytes, 10, 3 * chunkBytes, 100}
	var stream []byte
	for i, size := range sizes {
		stream = append(binary.BigEndian.AppendUint32(stream, uint32(size)), bytes.Repeat([]byte{byte(i)}, size)...)
	}
	go func() {
		for _, part := range [][]byte{stream[:50], stream[50:200], stream[200:]} {
			_, _ = client.Write(part)
		}
	}()
	for i, size := range sizes {
		frame, err := c.ReadFrame()
		if must(t, err); !bytes.Equal(frame, bytes.Repeat([]byte{byte(i)}, size)) {
			t.Fatalf("frame %d has changed", i)
		}
		if i == 0 && cap(c.in) > scrapBytes {
			t.Errorf("%d bytes keep a buffer of %d", size, cap(c.in))
		}
	}
}
