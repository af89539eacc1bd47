package resp

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// deafClient is a socket whose client reads nothing until it closes. Each read that finds nothing stands for one look.
type deafClient struct {
	net.Conn
	sendsEvery, closesAt time.Duration // It sends nothing if the first is zero.
	now, sendsAt         time.Duration
}

func (*deafClient) CloseWrite() error { return nil }

func (d *deafClient) Read([]byte) (int, error) {
	switch {
	case d.now >= d.closesAt:
		return 0, io.EOF
	case d.sendsEvery > 0 && d.now >= d.sendsAt:
		d.sendsAt += d.sendsEvery
		return 1, nil
	}
	d.now += lastCallLook
	return 0, os.ErrDeadlineExceeded
}

func TestAWriterThatHasYetToReadItsRepliesIsNotReset(t *testing.T) {
	const busy, often, never = 2 * time.Second, 400 * time.Millisecond, time.Hour
	for _, c := range []struct {
		library, command                 string
		idle, sendsEvery, closesAt, want time.Duration
	}{
		{library: "ioredis", command: "INCR", sendsEvery: often, closesAt: busy, want: busy},
		{library: "node-redis", command: "INCR", closesAt: busy, want: busy},
		{library: "unheard-of", command: "INCR", sendsEvery: often, closesAt: busy, want: busy},
		{library: "ioredis", command: "INCR", sendsEvery: often, closesAt: never, want: longLastCallTime},
		{library: "ioredis", command: "INCR", idle: time.Minute, closesAt: never, want: lingerTime},
		{library: "ioredis", command: "GET", sendsEvery: often, closesAt: never, want: lingerTime},
		{library: "redis-py", command: "INCR", closesAt: never, want: lingerTime},
		{command: "incr", closesAt: busy, want: busy},
		{command: "INCR", closesAt: never, want: lingerTime},
		{library: "go-redis", command: "incr", closesAt: never, want: lingerTime},
	} {
		u := newUnserved(t, Options{})
		node := u.accept()
		greeting := ""
		if c.library != "" {
			greeting = "CLIENT SETINFO LIB-NAME " + c.library + "\r\n"
		}
		u.send(greeting + c.command + " a\r\n")
		node.logOut()
		node.serveBatch()
		client := &deafClient{Conn: u.socket, sendsEvery: c.sendsEvery, closesAt: c.closesAt}
		node.stream.socket, node.presence.movedAt = client, clock.Now().Add(-c.idle)
		if node.end(); client.now != c.want {
			t.Errorf("%+v: the socket was closed after %v", c, client.now)
		}
	}
}
