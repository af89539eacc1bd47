package link

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestATripLeavesOutDelayedAcknowledgements(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer client.Close()
	server, err := listener.Accept()
	must(err)
	defer server.Close()
	handshake := CallerOf(server).Trip
	for range 3 {
		withSocket(client, func(fd int) { must(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)) })
		_, err = server.Write([]byte("+"))
		must(err)
		_, err = io.ReadFull(client, make([]byte, 1))
		must(err)
		time.Sleep(60 * time.Millisecond) // The client's kernel holds its acknowledgement for 40 ms.
	}
	if trip := CallerOf(server).Trip; trip <= 0 || trip > handshake {
		t.Errorf("the trip went from %v to %v", handshake, trip)
	}
}
