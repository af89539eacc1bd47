package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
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

func TestTLSReadsLittleAheadForAReaderThatHasOnlyAScrap(t *testing.T) {
	sent := numbered(1, 4*chunkBytes)
	master, arrived, checked := authtest.Init(t), make(chan struct{}), make(chan error, 1)
	node := newTestNet(t).start("a", "", with(t, master.Server(auth.Node)), func(o *Options) {
		o.Client = func(c *Conn, _ Hello) {
			<-arrived
			var err error
			c.in, err = c.socket.readMore(borrowScrap())
			if ahead := cap(c.socket.Conn.(*secureConn).records.in); ahead > scrapBytes {
				t.Errorf("it keeps %d bytes of records", ahead)
			}
			frame, readErr := c.ReadFrame()
			if !bytes.Equal(frame, sent) {
				t.Error("the frame has changed")
			}
			checked <- errors.Join(err, readErr)
		}
	})
	c, _, err := DialClient(t.Context(), node.addr, ClientOptions{Credentials: authtest.Load(t, master.Client("read-only"))})
	must(t, err)
	defer c.Close()
	must(t, c.Send(sent))
	close(arrived)
	must(t, next(t, checked))
}
